# A restored standby made a healthy source look as if it had lost data

**Found by** the tester of the operator's tools (a model).

**How it showed.** The live PostgreSQL was restored, and the loss accepted. MongoDB was then restored to before that. The migration halted with an untrue loss on the source, or in a later wave `recopy` failed with no way on.

**Cause.** The standby's cursors were of the history that had been given up, and past the source's bookmark.

**Fix.** The state notes the generation of the `recopy` that accepted the loss, and older cursors are no evidence against the live side. They still show the standby's own loss.

**Test.** `TestStandbyFromBeforeAnAcceptedLossIsCopiedAgain`.

**Cost.** One number in the control state.

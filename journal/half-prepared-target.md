# A restored standby stayed open if the leader died while taking it back in

**Found by** the tester of the operator's tools (a model).

**How it showed.** The standby MongoDB was put back to a backup from before `start`, and the leader was killed during the `Prepare` that followed. The migration got ready, and the application could still read and write the standby.
The fence's keeper stayed off to the end. The released program halted instead, for lack of tickets, which are now made before the state.

**Cause.** `Prepare` stores the state first. The reset called it only if `Fence` found no state.

**Fix.** The reset also calls it while the side says that a call was cut off, as in [half-moved-fence](half-moved-fence.md).

**Not chosen.** Calling `Prepare` in every reset: PostgreSQL's refuses tables that no longer fit, which a running migration only halts.
Having `Fence` deny a half-made state: a backup from the middle of an earlier migration's start would then never be ended.

**Test.** `TestTargetFromBeforeTheStartIsPreparedWholeByTheNextLeader`.

**Cost.** None beyond that fix's.

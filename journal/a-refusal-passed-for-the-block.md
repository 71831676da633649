# A refused command passed for a change of the write block

**Found by** a review of the code (a model).

**How it showed.** With a fail point that answers `setUserWriteBlockMode` with error 20, a standby was prepared with no block, and an opening left the block on.

**Cause.** MongoDB gives that code beside a block that someone has set with a reason, which Tidemark leaves alone. But it is the general `IllegalOperation`, and every one was taken for that case.

**Fix.** After that error Tidemark reads the block, and goes on only if it is on and has a reason.

**Cost.** None.

**Test.** `TestRefusedCommandDoesNotPassForAChangeOfTheBlock`.

# `finish --accept-unchecked` never ended without the source

**Found by** a tester of the fixes (a model).

**How it showed.** With the source gone for good, the documented way on exited 1 after a minute, and the phase stayed `finishing`. No other migration could start.

**Cause.** The option passed over the checks, but the end still waited until both sides had been cleaned up.

**Fix.** With that option the source gets 10 s. The migration then ends without it, and says so. Until the next `start`, the leader goes on trying, so a source that was only down does not keep its log for ever.

**Test.** `TestFinishEndsWithoutASourceThatIsGone`.

**Cost.** None.

**`abort` never ended without the target.** It freed the source, and the cluster could start no other migration.
Only the target's own fence keeps a late worker out of it, and nothing tells a target that is gone from one that is down. So `abort` still waits, unless the operator says which it is with `--without-target`.
The target then gets 10 s, and is cleaned up if it comes back before the next `start`. It is closed in any case, since the source is open.
Tests: `TestAbortEndsWithoutATargetThatIsGone` and `TestTargetThatComesBackAfterAnAbortWithoutItIsClosedAndCleanedUp`.

Until it is cleaned up, a worker that wakes late can still put a batch in that closed copy.

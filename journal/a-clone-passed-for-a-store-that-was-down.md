# A clone passed for a store that was down

**Found by** the tester of the leads (a model), from [an earlier entry](a-wave-known-by-its-url.md).

**How it showed.** A next wave was tried on a clone of MongoDB while the real one was restarting. The gateway moved the finished wave's traffic to the clone, and left it there.

**Cause.** If the earlier URL gave an error, any store with its collections was taken for it. The source had the same mistake, for the tables of an aborted migration.

**Fix.** Nothing within a store tells a move from a copy, so `check` and `start` refuse until the earlier URL answers. An operator whose store has really moved says so in the file.
A URL with the same hosts and database needs no proof, so a new login or option is not refused.

**Tests.** `TestCopyIsNotTakenForAnEarlierWavesTargetThatIsDown` and `TestCopyIsNotTakenForAnAbortedMigrationsSourceThatIsDown`, which follows the way on to a cutover.

**Cost.** A next wave after a move needs one more name in its file.

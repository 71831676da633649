# A serial that became an identity gave out used ids after a rollback

**Found by** the tester of schema changes (a model).

**Cause.** Replay noted numbers by the sequence, and that sequence was dropped.

**Fix.** Each mark also names its column, and moves whichever sequence fills that column at the rollback.

**Test.** `TestSequenceThatTakesOverAColumnMovesPastItsNumbers`.

**Cost.** Two catalog lookups for each mark when the source opens.

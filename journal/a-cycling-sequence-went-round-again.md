# A rollback took a cycling sequence round again

**Found by** a lead from a tester (a model), and then shown on PostgreSQL with the draws forced.

**How it showed.** A `CYCLE` sequence stood at 990 of 1,000, and was to be moved to 998. A live table drew past its end meanwhile. The rollback put it back at 998, so numbers that had just been given came again.
With a wide sequence it could instead draw a whole cycle within the pause.

**Cause.** A sequence counted as short of its goal if its value was lower. And the rollback's own draws came 1,000 at a time, on top of any other session's, so they could themselves take it past its end.

**Fix.** It is short only while it is between where it stood and its goal. The rollback stops at its first draw outside of that.

**Test.** `TestSequenceThatALiveTableWrapsDuringARollbackGoesRoundOnce`.

**Cost.** A million draws took 0.37 to 0.53 s against 0.24 to 0.36 s, in three runs each on a busy machine. A sequence that is [neither locked nor drawn](a-shared-sequence-was-moved-back.md) is set as before.

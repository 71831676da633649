# A rollback could move back a sequence that a live table shares

**Found by** a lead from the tester of the core (a model), and then shown on PostgreSQL with the draws forced.

**How it showed.** A table outside the migration drew five numbers just after the switch had read the sequence. The switch set it to two past what it had read, and the next numbers were given twice.

**Cause.** `setval` sets whatever it is told, and nothing locks a sequence with no cache.

**Fix.** The sequence is read again, and within 100 steps of its goal it is moved by `nextval`, which cannot go back. Locking it was not tried: a rollback would wait for every open transaction that has drawn from it.

**Test.** `TestSequenceThatALiveTableSharesIsNotMovedBack`.

**What is left.** Over 100 draws between that read and the `setval` that follows it at once. `TestSequenceIsNotMovedBackPastABurstOfDraws` is expected to fail.

**Cost.** Up to 100 calls of `nextval` for each sequence, in a rollback's pause.

# A rollback could move back a sequence that a live table shares

**Found by** a lead from the tester of the core (a model), and then shown on PostgreSQL with the draws forced.

**How it showed.** A table outside the migration drew five numbers just after the switch had read the sequence. The switch set it to two past what it had read, and the next numbers were given twice.

**Cause.** `setval` sets whatever it is told, and nothing locks a sequence with no cache.

**Fix.** Within 100 steps of its goal the sequence is moved by `nextval`, which cannot go back. That left a burst of over 100 draws between the last read and the `setval`.
So one that is further behind is now locked, by an `ALTER SEQUENCE` that changes nothing, and read again before it is set. That takes the owner's rights, and waits for at most 20 ms for the transactions that have drawn from it.
Without the lock, it is drawn for up to a million steps. The sequences of one rollback share the million.

**Tests.** `TestSequenceThatALiveTableSharesIsNotMovedBack`, `TestSequenceIsNotMovedBackPastABurstOfDraws`, `TestSequenceThatIsTooFarBehindToDrawIsNotMovedBack` and `TestSharedSequenceIsLockedAheadOfManyOthers`.
The draws used to be made in the switch's own session, which no lock stops. They now come from another.

**Tried.** Locking every sequence took the seal of 900 tables from 0.4 s to 1.8 s, on a busy machine. So only 32 are locked or drawn far: first those that a default outside the migration names, then those that no column owns.
Waiting for the lock would hold up the live table for as long as its longest transaction, and `LOCK` does not take a sequence.

**What is left.** A sequence that can be neither locked nor drawn is set as before. A burst must then pass its goal between two statements: over a million draws if it is the only sequence, and over 100 if it is not among the 32.
`TestSequenceThatCanBeNeitherLockedNorDrawnIsNotMovedBack` is expected to fail.

**Cost.** About 1 ms of a rollback's pause for each lock, and some tenths of a second for a million draws. A live table that shares a locked sequence waits until the seal commits. The `ALTER` fires event triggers.

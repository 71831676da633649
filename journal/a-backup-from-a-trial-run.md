# A MongoDB that is restored into a trial run serves no moved table

This bug is open. **Found by** the tester of the operator's tools (a model).

**How it shows.** A migration is aborted, and a second one of the same table is finished. MongoDB is restored to a backup from the first. `accept-loss` exits 0, and both databases refuse the table. So does `recopy` in a later wave.

**Cause.** The migration that the backup is in is ended as it ended before, so the collection is an aborted copy. Nothing applies the later one.

**Considered.** No fix was built. Preparing and finishing the later migration on the backup would drop the copy's unique indexes, and nothing would build them again.
Ending the trial as live is right only if every one of its collections has moved since, which the records do not say, and does nothing for a backup from after the abort.

**Test.** `TestTargetFromATrialRunServesTheTableThatMovedAfterIt`, expected to fail.

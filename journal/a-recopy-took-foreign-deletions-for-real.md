# `recopy` of a restored source cleared excluded values, and could stall

**Found by** the tester of the fixes for restores (a model). Both came with the search of the log for deletions that replay had yet to read.

**How it showed.** Documents were deleted on the closed MongoDB, and repaired. After the next cutover PostgreSQL was restored to before it, and `recopy` cleared all 50 excluded values.
And `recopy` never ended if the log had the deletion of a key that PostgreSQL cannot read, such as a misspelled `money`.

**Cause.** The search began at the restored cursors, which were those of the first cutover, so it read the time when MongoDB stood by. It marked the sequences for all deleted keys in one statement, which one bad key failed.

**Fix.** It begins no earlier than the latest cutover, and passes over such a key as replay does.

The test of the first showed a third bug. A restore within the moment after a cutover halted with "the target, which is live, has lost data", since the old cursors were held against a bookmark that had begun again.
Cursors from before the latest switch now say nothing of the live side.

**Tests.** `TestRecopyOfARestoredSourceTakesNoForeignDeletionForTheApplications` and `TestRecopyPassesOverADeletedKeyThatPostgresCannotRead`.

**Cost.** None.

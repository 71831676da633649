# A restore of the source was followed as a dropped column

**Found by** the tester of the operator's tools (a model).

**How it showed.** After a cutover a column was added and filled on MongoDB. The closed PostgreSQL went back to a backup from before it. While halted, Tidemark followed that as `DROP COLUMN`,
and `recopy` and a rollback erased all 100 values. In the same way it dropped a unique index from the live MongoDB, unasked, which then took a duplicate payment.

**Cause.** The catalog was taken as the truth, whatever had become of the database.

**Fix.** No change is followed from a source that has gone back. The halt alone cannot show that: the look at the catalog races it, and a pause or an earlier halt prevents it.
So each new plan moves the bookmark of a source that stands by, which nothing else moves, and the state notes it. The next change is followed only if the source still has it. A live source shows its history as before.

`recopy` then refuses while the source lacks a column, a `NOT NULL` or an index of the plan, unless `--accept-loss` names the table. It pairs the columns by name, since those that are made again may get each other's numbers.

**Tests.** `test/realdb/restored_schema_test.go`: columns after a cutover, an index during a pause, and a live source.

**Cost.** Three small statements on the source for each change that is followed after a cutover.

**What the tester of this fix (a model) found.** Indexes were paired by name alone, so a rule that had been tightened under its own name was loosened again. A unique one must now be the same in all.
Test: `TestClosedSourceThatIsRestoredToBeforeARuleWasTightenedLeavesItOnTheTarget`.

# The fence kept a partitioned table from being attached

**Found by** the tester of the core (a model).

**How it showed.** On a live PostgreSQL, next year's partition had months of its own, and was attached some seconds after it was made. That failed every time, with 42710.

**Cause.** It had joined the migration meanwhile, and so had a row trigger of the same name as the one that it was to inherit.

**Fix.** The name ends in the table's number. Two tables that an earlier release fenced still share theirs, since renaming a trigger locks every partition.

**Test.** `TestFencedPartitionedTableIsAttachedToAnother`.

**Cost.** None.

This let a partitioned table [lose its writes while it was attached for a moment](a-table-was-a-partition-for-a-moment.md), which is fixed too.

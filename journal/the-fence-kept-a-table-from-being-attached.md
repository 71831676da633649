# The fence kept a partitioned table from being attached

**Found by** the tester of the core (a model).

**How it showed.** On a live PostgreSQL, next year's partition had months of its own, and was attached some seconds after it was made. That failed every time, with 42710.

**Cause.** It had joined the migration meanwhile, and so had a row trigger of the same name as the one that it was to inherit.

**A fix that was undone** ended the name in the table's number. The tester of that fix (a model) attached such a table, wrote to it and detached it between two looks, and those writes were lost. The log names only the root and the leaf, so [the check for a plain table](a-table-was-a-partition-for-a-moment.md) misses the one in between. A refused `ATTACH` does less harm, so **the bug is open** until that check covers it.

**Test.** `TestFencedPartitionedTableIsAttachedToAnother` is expected to fail.

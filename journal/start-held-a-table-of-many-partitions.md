# `start` held the writes to a table of many partitions

**Found by** the tester of PostgreSQL (a model).

**How it showed.** With 2,000 partitions, an update waited for 1 to 2 s.

**Cause.** One transaction gave every partition its guards, under the table's lock.

**Fix.** On a live side each partition gets its guards in a transaction of its own. The last one locks them all, publishes the table and guards the parent.

**What is left.** The server copies the parent's row trigger to each partition, so that last step still grows with their number.

**Cost.** A transaction for each partition.

**Test.** `TestPartitionsAreGuardedBeforeTheirTableIsLocked`.

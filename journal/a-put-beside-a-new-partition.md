# A put beside a new partition was refused for good

**Found by** a tester of the fix for [reads beside a rewrite](a-read-that-waited-for-a-rewrite.md) (a model). v0.3.0 has it too.

**How it showed.** With PostgreSQL live, a partition was attached beside a default one. A `put` for its range was told `invalid`, and passed when it was sent again.

**Cause.** PostgreSQL picks a row's partition before it waits for that one's lock. By then the default partition no longer took the row.

**Fix.** A transaction that a partition has refused runs again, up to nine times. One for which no partition is found is refused at once, as before.

**Test.** `TestPutThatWaitsForANewPartitionGoesThere`.

**Cost.** A trigger that writes to the wrong partition runs that often before its transaction is refused.

# The gateway found no row while PostgreSQL rewrote its table

**Found by** the tester of the clients' records (a model).

**How it showed.** With PostgreSQL live, the owner widened a `numeric`, added a column with a volatile default, or truncated and reloaded a table in one transaction. Every `get` that was under way answered "no row", for rows that existed throughout.

**Cause.** A transaction that only reads ran at `REPEATABLE READ`. Its snapshot was taken by the check of the fence, before the read waited for the table's lock. A rewrite gives each row the rewriting transaction's id, so an older snapshot sees none.

**Fix.** A lone `get` runs at `READ COMMITTED`, where the snapshot follows the locks. Several still share a snapshot, and end with a statement that looks for a newer row in `pg_class` for any table or partition that they read. If there is one, they run again.
That also covers a table that is swapped by name, and a partition that is attached.

**The first version broke a lone `get` beside `ATTACH PARTITION`,** as the tester of the fix (a model) found. Attaching locks only the default partition, so the read picked that one, waited, and then saw its rows gone.
The test had hidden it with a lock on the parent. A lone `get` that finds no row in a partitioned table now runs again as several do.

**The same tester found two more.** A partition that was detached and folded into another is never locked, so the check now covers those that have left too. And the check ran as the application's user, who may be barred from the catalog, so it now runs as Tidemark's.
The last tester (a model) then starved large reads by dropping another table's partitions, so only the read tables' own now count: `TestReadsAreNotRunAgainForAnotherTablesPartitions`.

**A further tester of these fixes (a model) found two more, which v0.3.0 has too.** A swap of schemas changes no row of `pg_class`, so the table's row in `pg_namespace` is now checked as well.
And a table that a row policy reads was empty to the snapshot, which gave out rows that the policy hides. The locks are now read for a table with row security too: `TestPolicyHoldsWhileTheTableThatItReadsIsRewritten`.

**Not chosen.** `LOCK TABLE` before the snapshot would take the table's lock ahead of the fence's, which a switch takes in the other order. It would also lock every partition.

**Test.** `TestReadThatWaitsForARewriteFindsItsRows`, on PostgreSQL 15 and 18.

**Cost.** Two more statements, in the same round trip, for a transaction of several reads. With partitions or row security it reads `pg_locks` and `pg_inherits`. A lone `get` that finds no row in a partitioned table runs twice.

# A rollback that was given up left a lock behind

**Found by** the tester of clients' records (a model).

**How it showed.** On a sharded cluster, a secondary was frozen and a reader had a transaction open on a migrated collection. A rollback was given up, and all payments waited until that transaction ended.

**Cause.** The freeze locked each collection by an empty `collMod`. A sharded cluster carries that through after its caller has gone, and every later call queues behind it. The kill of the reader was [put off](frozen-secondary-keeps-locks.md).

**Fix.** The freeze drops an index that does not exist. That takes the same lock on every shard, and gives up at its deadline, 1 s after the roles have changed.

**Test.** `TestFreezeThatIsGivenUpLeavesNoLock`.

**Cost.** None. The lock takes 10 ms on two shards, where the `collMod` took 110.

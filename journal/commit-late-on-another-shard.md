# A switch passed a commit that was late on another shard

**Found by** the tester of clients' records (a model), who delayed one message between two shards by 0.9 s.

**How it showed.** A rollback exited 0 with the payer debited on PostgreSQL and the payee not credited. In the other direction, a cutover opened MongoDB while replay's last write was still prepared on one shard, and a plain read was stale.

**Cause.** A barrier waits for each transaction's guard, and so only for the guard's shard. The other shards commit when the coordinator's message reaches them, which could be after the fence's position.

**Fix.** Once the barrier and the closing of roles have returned, whatever can still commit has prepared on every shard. A freeze and a seal now wait until `$currentOp` lists no prepared transaction, write a note to a majority of each shard, and look again, before they take their position. The second look finds a commit that a failover has undone, and one that the first look missed as it began. They wait for everyone's transactions, since a driver under `fence: gateway` has sessions like any other.

**Test.** `TestSwitchWaitsForACommitOnEveryShard`, for the gateway, a driver that takes a ticket, and replay.

**What failed.** The test first had a shard turn every commit away. That stopped the barrier too, and so hid the bug.

**Cost.** Two listings and one note in the pause of a sharded switch. A transaction that stays prepared, in any database of the cluster, makes the switch give up.

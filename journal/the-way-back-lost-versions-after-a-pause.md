# The way back from shards lost versions after a pause

**Found by** the review of the manual (a model), which had it as a limit.

**How it showed.** With a sharded MongoDB live, replay was paused for longer than the shards keep snapshots. A table with `every_version` then halted as lost history, and `recopy` brought only each row's latest version.

**Cause.** A change within a value, or to a date, needs its document. Post-images [can keep a shard from starting](../docs/mongodb.md#sharded-clusters), so it came from a snapshot.

**Fix.** The standby has each row as replay has left it. Where the snapshot is gone, the reader waits until the lanes have applied what it has given, reads the rows there, and applies the events to them.
A row's last version still comes from MongoDB, so a fault in the standby's row does not outlast the backlog.

**Wrong guess.** We had held that this needs [a spool](the-spool.md), which would not have covered an outage of the workers.

**Tests.** `TestPauseThatOutlastsMongoDBsSnapshotsCostsNoVersion` reads the versions in PostgreSQL's log. `TestUpdatesOlderThanAnySnapshot` has restarts, transactions and a change of shard.

**Cost.** Past the snapshots, such a table's replay waits for the lanes and reads the standby once for each run of events. Nothing is read otherwise.

**What stays.** A table without `every_version` goes straight to a later version, as replay may always do within a batch. A table with it still halts if the standby has no row to start from, as during its `recopy`, or after a restart in the middle of one large transaction that wrote the row twice.
If the standby has refused a version, the next ones are worked out from the one before it.
`TestUpdatesOlderThanAnySnapshot` expects the halt.

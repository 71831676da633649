# A gateway's write of one row spanned two shards

**Found by** the developers and the tester of clients' records (a model). A live shard's primary froze, and a row that the gateway had just written stayed locked until it woke, long after the failover.

**Cause.** MongoDB's coordinator never turns to the new primary with a commit that was on its way to the frozen one. A plain driver's write of one row has no coordinator.
The gateway's had, since its ticket and its [locks](gateway-write-skew-on-mongodb.md) were on the database's primary shard, and it shared a transaction with writes of other shards.

**Fix.** A call's transactions are divided by shard. Each share takes its ticket and its locks on that shard. It still reads the fence at home, in the same snapshot, and MongoDB commits in one phase when only one shard is written.
A freeze now writes the tickets of every shard, as a seal always has.

Two gateways must lock a key in the same place, even if one has heard of a later wave with more shards. So the number of places is stored with the locks, and a slot of another number matches nothing.

**Tests.** `TestGatewayWritesOneRowWithoutPreparing`, within a migration and after it. `TestFenceStopsAGatewaysWriteOnEveryShard` fails if the freeze writes only the tickets at home.
`TestGatewayTransactions` races two gateways that count different numbers of shards.

**Cost.** A call makes a MongoDB transaction for each shard that it writes, and then one for those that span shards, where it made one in all. A rollback's pause has the full barrier, which took 46 to 95 ms in [a seal](mongodb-where-each-limit-is.md).
The locks [outlast `finish`](the-gateways-locks-waited-for-a-config-backup.md).

**Still open.** A transaction that writes on two shards has a coordinator, with or without Tidemark: `TestGatewayPaysAcrossShardsWithoutPreparing`, expected to fail.
So has a write of one row whose shard does not follow from its key: under a shard key outside the primary key, in a large whole table that was moved, or in a chunk that has moved.

**With no Tidemark.** On two shards of three, a fail point held a plain driver's `prepareTransaction`, and then its `commitTransaction`, at one primary, which was frozen for 60 s. Each time one of the two rows stayed locked for 59 s or more.
Another row of the frozen shard took a write after 11 s, and after 35 s.

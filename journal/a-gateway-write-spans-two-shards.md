# A gateway's write of one row spans two shards

**Found by** the developers and the tester of clients' records (a model). A live shard's primary froze, and a row that the gateway had just written stayed locked until it woke, long after the failover.

**Cause.** MongoDB's coordinator never turns to the new primary with a commit that was on its way to the frozen one. A plain driver's write of one row has no coordinator.
The gateway's has, since its ticket and its [locks](gateway-write-skew-on-mongodb.md) are on the database's primary shard.

**Still open.** Nothing was built. A fix needs tickets and locks on each row's shard, and a freeze whose barrier covers every shard, which lengthens a rollback's pause. A payment between two shards would wait as before.

**Test.** `TestGatewayWritesOneRowWithoutPreparing`, expected to fail. It shows the prepared transaction, and freezes nothing.

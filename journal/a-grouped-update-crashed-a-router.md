# A grouped update crashed a router after a resharding

**Found by** a run of the whole suite, in `TestCollectionsThatAreResharded`. It was seen once, and is **open**.

**How it showed.** One collection had been unsharded and another resharded by hand. Replay then sent one `bulkWrite` in a transaction, with a [grouped update](grouped-updates.md) for each of the two. The mongos, which still took the first for sharded, aborted on the invariant `_state == WriteOpState_Pending || _state == WriteOpState_Ready` in `WriteOp::resetWriteToReady`. Nothing was lost, and `recopy` was refused until that router was back.

**Cause,** inferred from that log and not forced. It is MongoDB's bug. After a stale route fails one op on one shard, the router resets the later ops of that batch, and one of those spans shards and already has its answer from another. A group normally goes to one shard, so this needs a placement that differs from the plan's. A moved chunk may be enough. Grouped updates are as they were in v0.7.0.

**Not tried.** One group for each command on shards would leave no later op to reset, at a round trip for each table. So would resting the groups of a collection whose placement is not the plan's, which costs nothing otherwise, but has to know that before the router does.

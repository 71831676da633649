# A grouped update crashed a router after a resharding

**Found by** a run of the whole suite, in `TestCollectionsThatAreResharded`. It was seen once.

**How it showed.** One collection had been unsharded and another resharded by hand. Replay then sent one `bulkWrite` in a transaction, with a [grouped update](grouped-updates.md) for each of the two. The mongos, which still took the first for sharded, aborted on the invariant `_state == WriteOpState_Pending || _state == WriteOpState_Ready` in `WriteOp::resetWriteToReady`. Nothing was lost, and `recopy` was refused until that router was back.

**Cause.** It is MongoDB's bug. When a shard refuses an op within a transaction, the router resets the later ops that it sent there. It aborts if one of those spans shards, and another shard has refused it already.
We had taken a stale route to be needed, but any refusal will do. A plain client on MongoDB 8.3.7 sent two ops, and delayed one shard's answer:

| Two ops of one `bulkWrite`, the second over both shards | Unordered | Ordered |
|---|---|---|
| Groups, of which a validator refuses the second on one shard and then the first on the other | **Crash** | No crash |
| Replacements by `_id` where that is not the shard key, refused likewise | **Crash** | No crash |
| Either, with the answers in the other order | No crash | No crash |

We did not manage to make the two shards stale for different ops, which is what the first crash must have had.

**Fix.** The groups' command is ordered. A router then sends an op that spans shards by itself, and consecutive ops for one shard together, as before.

**Cost.** None while a lane's groups are on its shard. Otherwise a round trip to the shards for each group. Not timed.

**Rejected.** One command for each group costs a round trip for each table always. Ordering the single writes too would cost one for each write once chunks have moved, and for most of the gateway's.

**Left open.** So a delete or a partial update by `_id` can still span shards, in a collection that has been resharded on a key that the plan lacks. Two shards must then refuse different ops of one command.

**Test.** `TestOrderAcrossShards/GroupsThatTwoShardsRefuseCrashNoRouter`, whose router crashes without the fix.

# An added shard is marked with the writes, and not by the clock

**Found by** a reviewer (a model), from the line "Left" in [the first entry](a-restored-shard-without-a-lane.md). The test had hidden it by waiting for the leader's roll call before each restore.

**How it showed.** A shard was added, and the control nodes were paused. The shard was backed up, took a write that PostgreSQL then had, and was restored. `verify` exited 0, and `status` was ready.
A standby has the same gap: a replayed write is read back, the shard goes back, and the cutover loses it.

**Cause.** Only the leader called the roll, every 2 s. Nothing tied that to the writes which Tidemark relies on.

**Fix.** Whoever relies on a write calls the roll between the write and the reliance.

| Side | The call comes |
|---|---|
| Live | Before each move of the bookmark, so before replay gets the batch. Not beside it: a home shard restored to between the two would have the bookmark without the call's record |
| Live, a new shard | When replay's log opens. The merge starts again whenever the shards change, so no poll is needed, and a rollback's drain does not wait for the config servers |
| Standby | Before each read-back, before a repair is read again, and before a sweep. A restore before the call shows in the read, and one after it in the next call |

A new roll used to get its first call 2 s after its making, and both twins were replaced in one go. Now both are called before and after the making of each.

| Not chosen | Why |
|---|---|
| The lane's transaction writes the shard's document | All lanes would conflict on it |
| A call before each batch to a standby | A backup between the call and the batch leaves no trace |
| A call after each batch to a standby | It is in the cutover's pause, and a worker can die between the two |
| A list of the shards that is cached for a second | Safety would rest on a clock |

**Cost.** With no added shard: one read of `config.shards` for each round of read-backs, which the lanes share, and nothing for a live side's batches. With one: a roll call for each batch on the way back, which is two majority writes in a row. This was not timed.

**The right to list the shards.** Without it none of this works, nor the check for [a removed shard](a-removed-shard-took-writes-along.md). It was a warning, and is now the risk `unlisted_shards`, which also blocks the cutover of a migration that is under way.

**A side with no witness.** The leader passed a live side that has no bookmark, since the built-in stores have marks instead. A connector with neither is now refused when it is opened. The in-memory side of the tests does not come that way.

**Tests.** `TestRestoredShardThatWasAddedAfterTheStartIsNoticed` has no leader from before each shard's backup until after its restore. `TestSideThatCannotShowARestoreIsRefused`.

**The test raced the workers.** It paused the control nodes, and then added a shard, moved a collection and restarted a server for the backup. Workers stop after 4 s without a leader, so on a busy machine nothing replayed the write, and it failed twice. It now pauses them just before a backup under `fsync` with a lock, which takes no restart. It still waits for no call of the leader's after the backup. A review found that weaker, since the leader can now enroll the shard. `TestWorkerAloneGivesAnAddedShardItsWitness` covers the enrolling in `MarkWrites`; no test singles out that in `OpenLog`.

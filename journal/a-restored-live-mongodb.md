# A restored live MongoDB went unnoticed

**Found by** the tester of the operator's tools (a model).

**How it showed.** A live MongoDB was put back to a backup. `verify` and `finish` exited 0 with 50 acknowledged rows gone, and `repair` then deleted them from PostgreSQL too.

**Cause.** Positions are clock times, so a restored server is past the cursors as soon as it starts.

**Fix.** The [bookmark](a-restored-live-postgresql.md), stored on each shard in one lane's guard, which nothing else writes while the side is live. The least of them counts.
The first move is a transaction, so a shard that has none while another has one has gone back to before the cutover. It is read from a snapshot of the present, which a deposed primary cannot give.

**Tests.** `TestRestoredLiveMongoHalts`, running and paused, and `TestOneRestoredShardOfALiveMongoHalts`, which restores the shard that does not hold the fence. Each backup is taken by a crash, which must not halt.

**A wrong turn.** Two sharded tests then halted or stalled with nothing restored. Their helper emptied every collection but `_tidemark`, and so the guards too, which is a real loss.
It now spares them. It also showed that a missing guard stalled replay even after a `recopy`, so the first move makes one: `TestShardThatLacksItsGuardsHasLostDataAndGetsANewBookmark`.

The guards lie on the shards that the cluster had at `start`. The others have a [roll call](a-restored-shard-without-a-lane.md).

**Cost.** One majority write on each shard for each batch of the way back, and up to ten a second while idle.

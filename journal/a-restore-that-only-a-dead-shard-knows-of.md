# A restore that only a dead shard knows of

**Found by** a second reading of [replay begins beside a dead shard](replay-begins-beside-a-dead-shard.md), which names the case. It was never released.

**How it showed.** A virtual machine that is put back with its memory keeps PostgreSQL's start time and timeline. The only trace of the lost history may be one shard's cursor, which is past the bookmark.
`TestSourceThatWentBackWithoutARestartHaltsThoughOnlyADeadShardKnows` writes such a cursor and kills its shard. It restores no real machine.
Replay opened the log and moved the bookmark past that cursor. When the shard came back, its lane skipped the new history up to there. Nothing halted. The proof found wrong rows, and a minute later `status` said that a switch would be accepted.

**Cause.** 3f04c9bd took an unchanged start time as proof that the log had not gone back, and so opened it without a silent shard's cursors.

**Fix.** That is reverted: replay waits for every shard's cursors when it opens the log, as in v0.7.0. The test then finds the migration halted. The start time and its place in the control nodes' progress are gone. So is each worker's early read of the primary shard, which served nothing else.

**Cost.** If a worker and a shard's primary are lost together, the healthy shards wait for the election again. That had been measured at 11 to 13.5 s, against 2.8 to 4.6 s, and was not timed again. A feed that is already running still goes on beside a dead shard.
`TestReplayGoesOnBesideAShardThatIsFrozenOrDead` is again expected to fail at its `resume`.

## What could give both

None of these was built. We judged them on paper.

| Option | Verdict |
|---|---|
| Go by the healthy shards' cursors, the checkpoints, or any sign of a restart | Unsound. Each can be older than the dead shard's last commit, or survive the restore |
| Store each move of the bookmark on a second shard, or in etcd, before the lanes get the batch | Sound, but each batch waits for one more commit by a majority |
| Keep a note in the worker, or in the control nodes' progress | Unsound. The bookmark moves at once, and a second restart before the note is saved forgets it |
| Keep the note in PostgreSQL, beside the bookmark | Seems sound, and is the one to try |

That note would hold the bookmark at the opening for each unread part, and be written before the bookmark moves. A later restore that loses the note also takes the bookmark back. It needs four more things:

- A move must fail for a reader that opened the log before the note. Otherwise a paused worker's last batch looks like a loss.
- A part's lanes write nothing until its cursors have been checked against the note and the note is cleared.
- The warden's check before a switch or a recopy must go by the note.
- A recopy that accepts a loss, and a shard's reset, must clear it.

That changes the stored state and the path of every batch, and there was no time left to test it under faults.

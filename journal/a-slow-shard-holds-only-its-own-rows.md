# A slow shard holds only its own rows

## What can be gained

Every chunk has rows for every shard, and a copy ends when the slowest shard has its share. So nothing helps against one shard that is slow or dead throughout.
But on [shared hosts](where-the-time-goes.md) shards are slow in turn. A copy in step then always goes at the slow pace, though each shard is fast for most of the time.

A task held three chunks, and each stayed in memory whole until its last share was loaded. Beside a slow shard, seven eighths of that window were rows which the other seven had loaded already.

| Option | Verdict |
|---|---|
| A larger window | A worker is at 490 of its 512 MiB |
| Note the ranges that a shard is owed, and read them again | [Not built](the-way-to-a-cutover-over-900-tables.md). Each such reading costs production a whole scan for one shard's rows |
| Spill the shares to files, as replay does | Not built. It would bridge longer times, but a task's progress could not pass them, so a failure would repeat gigabytes |
| **Give each share its own memory, and its room back as it ends** | Chosen. With eight shards, the others can be 17 chunks ahead in the memory that gave 3 |

## Measured, on a simulated clock

The real walk and copier loaded 400 chunks into eight stand-ins for shards, each of which takes a second for its share. One at a time was slow, for a turn. The source took no time.
Both ways held at most three chunks' rows.

| Seconds for the copy | Whole chunks | Shares |
|---|---|---|
| No shard is slow | 403 | 402 |
| Half speed, in turns of 5 s | 446 | 431 |
| 15 s | 630 | 456 |
| 40 s | 723 | 509 |
| 100 s | 774 | 624 |
| Always the same shard | 800 | 800 |
| A tenth of the speed, in turns of 5 s | 684 | 488 |
| 15 s | 1,517 | 587 |
| 40 s | 2,542 | 845 |
| 100 s | 3,265 | 1,604 |
| Always the same shard | 4,002 | 4,002 |

It has not been timed on real servers, where the copy also waits for replay and for the source.

## What it costs, and what is left

- Each row is copied once more in the worker's memory. We have not measured that CPU, or the worker's peak.
- A task's progress waits for its slowest share. After a failure it repeats up to eight times as many chunks as before, and so does each try beside a dead shard.
- Beside a dead shard the others still stop, a little later. That stays a known issue.
- A small table lies on one shard, so a slow shard's small tables can still take all the slots.

**Tests.** `TestShardsThatAreSlowInTurnDoNotSetEachOthersPace`, `TestSharesKeepNoneOfTheirChunksMemory`.

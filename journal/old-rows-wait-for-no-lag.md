# Old rows do not wait for replay's lag

**The problem.** Every row of a chunk was held until replay had passed the chunk's high watermark. A worker has room for 96 MiB, so it copied at most that much for each lag.
On [eight shards](where-the-time-goes.md) replay's lag was the copy's limit in 57% to 100% of the looks, with no machine full.

A staged load does not meet replay, but it needs the hold too. Without it a loaded row could be ahead of its lane and go back after the landing, and a restore of the source could take back a loaded value that no cursor shows.

| Option | Verdict |
|---|---|
| No hold for staged loads. The lanes go on noting until they have passed every load | Not built. It needs a durable mark of the highest load, a new rule in the model, and another way to notice a restore. Nothing would make the copy give way to replay |
| Read from a snapshot that is some seconds old | It would hold back the cleaning of hot rows on the source, and stall a standby |
| A larger window | A worker is near its 512 MiB |
| **Hold each row only until replay has passed the commit that wrote it** | Chosen. It keeps every rule, and serves loads in transactions too |

## The design

PostgreSQL's scan also gives each row's `xmin`. Each chunk gets a *horizon*: the oldest transaction that was running just before its high watermark was read. So whatever is below the horizon had ended by that watermark.

A worker remembers the horizons of its chunks. A row whose writer is below the horizon of 5 s ago has not changed since, so it is what a chunk of that time would have had, and is held to that chunk's watermark.
The few fresh rows go in a load of their own, under their own watermark. They [keep only their own room](a-slow-shard-holds-only-its-own-rows.md) in the window.

- **Replay still comes first.** Once a hold has lasted 5 s, every row is held as before. And a task can be only eight windows ahead of its fresh rows.
  At first the old rows still went 5 s ahead then, which under a lag of 20 s nearly doubled the copy's pace. On the cluster at 80,000 writes a second replay was 10 to 22 s behind, and should have had that room.
- **The notes** keep their bound, and a shorter copy makes fewer.
- A horizon is dropped if the log or the transactions' numbers have gone back, or a later copy has begun.
- A family has no single writer, and a table that is all key is read from its index. Those are held as before, and so are the built-in source's rows.

## Measured

The real walk and copier, on a simulated clock, with a window of three chunks and a target whose own limit is 60 s. One row in a hundred was fresh.

| Lag | Every row held, s | Now, s |
|---|---|---|
| 0.1 s | 60 | 60 |
| 1 s | 220 | 61 |
| 2 s | 420 | 63 |
| 4 s | 820 | 106 |
| 20 s | 4,020 | 4,020 |

**On one machine it gains nothing.** `realdb --shards 4 --scale 0.25 --tables 60 --writes 20000 peak-large`, on 32 quiet cores, in turn, with every value equal, copied in 31.3, 23.3 and 23.5 s before, and in 24.3, 24.7 and 24.7 s with every chunk parted.
The lag stayed under 2 s there, and no look named replay as the limit. The second load seems to cost 5%, so a chunk is now parted only for 10 s after a hold has lasted 0.75 s. That rule was not timed on real servers, and **no run on real servers has yet shown this change's gain by itself**.

**Tests.** `TestOldRowsWaitOnlyForAReplayThatIsFarBehind`, `TestOnlyWritersThatHadEndedAreBelowAChunksHorizon`, `TestAHorizonOfAnotherHistoryIsNotUsed`. The simulation's source gives writers too.

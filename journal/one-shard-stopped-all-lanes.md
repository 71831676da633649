# A shard that is behind spills to disk, and the others go on

With one of two MongoDB shards down, replay to the other stopped at once. On 32 shards, every failover would stop all of them, and all would then have a backlog to drain.

## What tied the lanes together

| Tie | Now |
|---|---|
| PostgreSQL's log has one reader, which waited for the first full queue | The lanes of one shard are a *part*. A part that keeps another waiting spills to a file |
| A lane that failed for 25 s ended the feed, and a feed whose slowest lane stood for a minute was cut off | The lane tries again by itself, and `status` still gets its failures |
| Each read-back took a cluster time from every shard, and a gate from the primary shard | It is a majority read after the process's own last commit, which only its keys' shards see |
| A read of one key counted as a dense span, and a span goes to every shard | A follower names each key |
| A meeting over a unique value needed every lane | A unique index starts with the shard key, so only one part's lanes meet |
| A lane whose answer was lost read the cursors of all shards | It reads its own shard's |

We found those by reading. The test on real servers then still hung, on a table with a key of two columns: a router does not look inside the ids of `{_id: {$in: […]}}`, and asks every shard.
Such a read now also names the shard key's hashed field.

## Where the stalled changes wait

| Way | Verdict |
|---|---|
| Drop them, and open the log again at the slowest cursor when the shard returns | Not built. The healthy lanes would stand still for the whole catching up |
| A second reader, on a copy of the slot | Not built. It needs no disk, but has the primary decode everything twice, needs a free slot, and is for PostgreSQL alone |
| A file for each lane | Not built. Lanes of one shard could drift gigabytes apart, and a meeting puts that gap in one batch |
| **A file for each part, in front of the lanes' own queues** | Kept |

The source still keeps its log from the slowest cursor, so the files need no sync and no recovery. They have no name and are encrypted under a key in memory, because a worker was known to keep no rows.
At 2 GiB, or if the disk refuses, the reader waits as it used to.

## Measured

One of two shards was frozen through 50 rounds of 30 MB, with unique values changing hands in each. The other had each round 0.5 to 0.9 s after its commit, and the worker's peak went from 439 to 446 MiB.
In the first such run it rose to 863 MiB once the shard woke, because the list of spilled parcels kept each one that had been read back. In the second, with that mended, it reached 482 MiB, and the migration was ready after 23 s.

## What it costs

- A whole table that joined a migration with no home lanes was dealt to the lanes of every shard, so its rows could collide across parts. Deciding by the plan of the moment would let lanes that
  are far apart suddenly need a meeting. New migrations therefore always have four home lanes, and older ones without any stay one part.
- A new owner begins at the slowest lane. It would have read back all that the others had long proven, and accused every key that had changed again. Each lane now skips up to its own proof.
- A feed still cannot *begin* while a shard is down. The farthest cursor is the evidence that the source has not gone back in time, and it may be on that shard.

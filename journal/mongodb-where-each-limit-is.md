# On eight shards the limits are the servers and the tool's link, so lanes stay on one worker

Every figure against dsync was short of its goal, and nobody knew which resource ran out. We sampled each machine's processes every 2 s, and timed each stage of the workers, on eight shards of three members.
[The manual](figures-postgresql-to-mongodb.md) has the machines and the final figures. Three clusters of that layout differed by up to a third, so each comparison here is within one of them.

| Figure | What was full | What was not |
|---|---|---|
| The peak, forward | [PostgreSQL's sender](postgres-a-shut-window.md), by making packets | The worker had 2.2 of 8 cores, and spent a tenth of its reading goroutine on dealing changes out |
| The peak, back | The benchmark's own writers | The worker had 1.8 cores, and PostgreSQL 2 |
| Copy, narrow | The slowest primary: 0.2 of 4 cores idle, while others had 2 | The workers had 2.3 cores, and each router under 2 |
| Copy, wide | The link from PostgreSQL | The workers had 1.5 cores |
| Sweep | The tool's link, at 320 MB/s in | Each primary had 0.5 cores |
| Backlog | A round trip for each batch of the log. What came after it is [not settled](#the-backlog) | The worker had 3 cores |

Hashing gives every shard the same share, so one slow machine sets the rate of all. That is also our reading of why sixteen shards were little faster than eight, but sixteen were not run again.

## Lanes over workers

Not built. The one worker is nowhere the limit, and at its 22 µs a change it would need 350,000 changes a second to fill eight cores. One sender gives 120,000 and four windows about 280,000.
A second worker would need its own slot, which [decodes the whole log again](postgres-backlog-in-windows.md), or a copy of each change over the link that the sweep already fills.

## The copy

Once under way, the copy of 4 M rows ran at 385,000 to 440,000 a second, where a plain client with no transactions gave 408,000 on the same cluster. The rest is fixed: 3 to 4 s before the first load, and about 1 s after the last.

| Way | What it gave | Verdict |
|---|---|---|
| Shard the guards and the tables at once | `Prepare` took 1.20 and 0.88 s, against 1.25 and 1.30 on another cluster | Kept |
| Let the driver open 16 connections at once, and not 2 | Not measured by itself | Kept |
| Four connections to PostgreSQL for each worker, or six, and not two | Narrow 284,000 against 264,000, and the sweep 10.7 s against 12.9. Wide 65 MB/s against 68, on a link of 90. Single runs | Dropped. Eight workers would pass the 60 connections that a default server can spare |
| Less of our own CPU | The profile is flat: encoding 18%, hashing and grouping by shard 18%, scanning 14%, sending 12%, polling eight idle change streams 6% | Nothing to gain in rate. The hashing and the streams are what 45c2524 did not have |
| Skip the routers | Not built: they had six idle cores each. It would also need a login on every shard, and our own check of the chunks' versions | |
| Clustered collections, no hashed index, no transactions | [4% to 14% from a plain client](mongodb-one-shard-for-each-transaction.md#the-servers-limit) | Still not worth their price |
| Let the sweep trail the copy | Not built. Both would share the link, which allows about 310,000 rows a second for the two together, against 215,000 in turn | The next thing to try for `ready` |

**A third of a primary's CPU is `sched_yield`.** In a profile of conda-forge's MongoDB 8.3 on a busy machine, 30% of a copy and 19% of a backlog were yields called from `__wt_row_search`.
We had [put that down](peer-copy-into-mongodb.md) to inserts meeting at the last page. But the records, the `_id` index and the hashed index had equal parts of it, 280, 272 and 263 samples, and so had plain searches.
So it comes with every descent of a tree. It may be WiredTiger's diagnostic yield, left on in this build. We did not check, and did not try another build.

## The backlog

| Change | What it gave |
|---|---|
| Ask PostgreSQL for a snapshot only when the last one does not see the batch | The question took 16 ms on a link that the windows were filling, which was 78% of the reader's time. |
| Send updates of existing rows without upsert (158cf2c) | 195,000 against 178,000 from a plain client. Not measured by itself in the pipeline |

A backlog of 1 M drained at 104,000 a second before these, and one of 2 M at the same rate after them, on another cluster. So **neither has shown a gain in the whole pipeline**.
In the later runs one primary was full, but a plain client then replaced 244,000 documents a second there, which with the read-back would allow about 200,000 changes. Lanes that are starved send small batches, and those fill a primary too.
Our reading is that the windows are the limit: PostgreSQL spent 3 to 4 cores on them and sent only 35 to 57 MB/s, and the catching up after a failover also ran at 125,000 a second.
Each window decodes again from a restart point that moves every 15 s. The next things to try are to have the server log restart points more often, and to read the later windows' results ahead.

## The way back with a unique index

It was thought to run at half the rate. But the two runs differed in placement as well, since such a table stays on one shard. On one shard either way, on one quiet 32-core machine, with 400,000 updates:

| Thousands a second | |
|---|---|
| Three secondary indexes | 51, 47, 47 |
| The same with one of them unique | 48, 57, 53 |

So the index costs nothing, and the limit is one shard's change stream. Its windows are whole seconds, and each queues at most 8 MiB, so they overlap little once a second has over 16,000 events.

## Writers that reach the peak on MongoDB

| The benchmark's updates | Writes a second, in all |
|---|---|
| Transactions of 250 across the shards | 18,000 |
| Retryable batches of 250 with no transaction | 43,500, with the primaries at 2.3 cores |
| Transactions of 125, each on one shard | 80,000 |

An application that writes one document at a time would need more shards than these eight to reach the peak at all.

## The pause

| Step, in ms, under the peak | Cutover | Rollback |
|---|---|---|
| Freeze | 45 to 90 | 270 to 370, of which 160 are four listings of the open transactions on every shard |
| Drain | 190, and more if the stream is behind | 47 to 64 with three config servers, and 205 with one |
| Seal and close | 180 to 290 | 45 to 150 |
| Open | 100 to 165 | 12 to 30 |

Each step is a chain of 4 to 12 calls that wait for a majority, and each such call takes 10 to 25 ms on a primary that is two thirds busy. No one of them stands out.
With one config server, the list of shards waits 100 ms for that server's journal. A linearizable read waited just as long, and was dropped.
The barrier now raises each shard's guards in one transaction, where it made over 500 commits. It took 46 to 95 ms against 72 to 120 on another cluster, so the gain is for busy machines if any.

**After a cutover at the peak, `ready` takes 25 to 35 s to return**, and a rollback is refused until then. The watch must check the last second of writes, about 60,000 keys, and those that are changing again go to the lanes for a verdict.
Larger lookups cut its reading from 23 s to 15 s. The verdicts were not made faster.

# The way back lost its third before it read anything

Since cdd95ac a backlog came back from four shards at 97,000 changes a second, and not 143,000. The way out drained 81,000. The goal is 160,000 each way, and **neither has reached it**.

## The way back

We had [blamed the bookmark's moves](what-the-fixes-cost.md), and then the two connections for reading back. A trace of the worker on 32 cores (`realdb --shards 4 --scale 0.4 return`) cleared both:
in the first 5 s the moves took 0.2 s, and the eight lanes waited 0.5 s in all for reads. But no change was applied for 3 s of the 9.7.

Opening the log took 2.3 to 2.5 s, in [the search for each shard's last bookmark move](a-new-oplog-skipped-writes.md). Our reading is that a router passes no batch size on, so that a shard answers only with 16 MiB or at its oplog's end:
a plain client got 26,483 events before its first empty reply, whether it asked for 1,024 or 16,000. A filter that leaves one event therefore searches the whole backlog.
The same events are now picked out by the worker, while the log's own first replies are being made.

Windows were also planned from as few as 2,048 events, and if those crossed the end of a second, they became seven seconds wide. Only whole seconds now count.

## The way out

The lanes were at work for 47% to 70% of the time. They waited for PostgreSQL's windows, with a gap of up to a second at the same place in each run, and then took 150,000 a second.
Each window decodes from the restart point, so the small first ones only put off the large ones. Windows now start at a third of their size.

A profile of the shards showed every update going as an upsert. No barrier followed a copy's last step, so the lanes' cached view never showed its end. There is one now.

| A plain client on one shard, CPU µs a document, three runs | Shard | Router |
|---|---|---|
| Upserts, 1,000 in a transaction | 58, 59, 60 | 6 to 8 |
| Plain replaces | 54, 54, 57 | 7 to 8 |
| One `updateMany` whose pipeline picks each document from a list | 56, 55, 49 | 4 to 5 |
| The same with 100 documents | 86, 90, 99 | 17 to 23 |

So the pipeline was not built. Sorting PostgreSQL's updates by key showed nothing above the noise in two runs, and was dropped.

## Measured

07c114db, and the same with these changes, took turns on 32 cores at `--shards 4 --scale 0.25`. The host was overloaded: each run waited 117 to 401 s of CPU time for it.
A time limit cut off the first pair on the way out, and the comparison of the two sides after the others. The changes were timed together, and none alone.

| Thousand changes a second | Before | After |
|---|---|---|
| Back | 54, 57, 57 | 73, 115, 93 |
| Out | 67, 71 | 55, 78 |

**The two changes on the way out have shown no gain.** They rest on the trace and the plain client alone.

## The roofline

In the traced runs a change cost at least 182 µs in MongoDB, 17 in Tidemark and 16 in PostgreSQL, so 32 shared cores allow about 150,000 a second on the way out.
Of a shard's CPU, 63% is the update itself, 13% the read-back and 4% the watch. More needs more cores for the shards.

On the way back it is 70, 18 and 21 µs, which allows 290,000. PostgreSQL's eight lanes took about 45 µs a change, which allows 180,000. One stream alone costs a shard about 11 µs an event,
so much of the 70 is probably windows reading their 16 MiB past their ends. That is the next thing to try, with more restart points in PostgreSQL's log.

## Wide rows

11,000 inserts of 15 KB, with two shards and everything else on four cores of a busy machine, in MB/s. Both sides were compared after each run.

| | Out | Back, before | Back, after |
|---|---|---|---|
| Text | 49, 73, 62 | 56, 43, 69 | 56, 51, 69 |
| `jsonb` of 466 fields | 27, 24, 28 | 15, 16, 17 | 19, 18, 19 |

The way back mapped every document in the log's one goroutine, at about 0.6 ms for such a `jsonb`. Large documents are now mapped on all cores. Four cores are too few to show what that allows.

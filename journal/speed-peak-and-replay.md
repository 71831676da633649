# The peak, the pause and the backlog

[The figures](figures-of-the-built-in-engines.md#at-the-peak) meet the backlog's goals and miss the pause's. Unless it says otherwise, a number here is one run on a
32-core virtual machine that ran nothing else, on a shared host. The changes were not timed one by one.

## A generator that can offer the peak

One goroutine could not make up 80,000 writes a second beside 400,000 reads. Now each 10,000 have their own, and a writer holds a key while it
decides what to write. The generator takes 4.5 cores at the peak, a quarter of all that the traffic costs.

## What the traffic costs

| Cores at the peak, before `start` | Gateways | Generator | Primary | Storage nodes | Reads' p99, ms |
|---|---|---|---|---|---|
| Four gateways, batches 1 ms apart | 6.6 | 4.3 | 2.8 | 8.5 | 19 |
| With recent writes kept, and fewer allocations | 6.6 | 4.4 | 2.8 | 8.1 | 19 |
| With batches spaced by how many are running | 5.7 | 4.3 | 2.4 | 7.2 | 21 |
| With `GOMAXPROCS=8` | 6.3 | 4.0 | 2.5 | 7.5 | 13 |
| And two gateways in place of four | 5.0 | 4.5 | 2.1 | 6.8 | 10 |

The profiles are flat, but for reads by key. Around the switches those are 18 of the storage nodes' 38 CPU seconds, and 32 of the shards' 61.
In a gateway, gRPC and the scheduler are over a third, so fewer and larger calls gained more than fewer allocations did.

- **Recent writes are kept beside the memtables** (`internal/engine/lsm/recent.go`). The proof's reads never use them.
- **While n batches run, a gateway's next waits n² ms,** unless it is full. The limit rose from 4 to 12, for sides that are far away.
- **gRPC cleared a megabyte for each message over 32 KiB.** Its pool now has finer sizes.
- **A cache of rows for random reads** was not built. It would take its memory from the block cache, and help only data that fits.

## The pause

With no traffic, a switch of 900 tables froze in 2 ms, was sealed at 7 and had checked the schema at 12. On a busy machine that check took
23 to 62 ms, much of it in a regular expression and in reflection, which it now mostly avoids.

At the peak the fences stay shut for 22 to 46 ms when the machine is calm, and the longest write waits 49 to 67 ms: the fences, and then the held
transactions. With 32 threads in each of 22 processes, twelve pauses were 139 to 350 ms. With 8 threads they were 72 to 324, and with two gateways
as well 54 to 91, after two that still had the copy's queue in them.

**The limit.** In each run of 20 switches, 9 to 11 windows have a write that waited over 100 ms, and up to 619 ms. They come in stretches, and often
while the fences were shut for under 60 ms. A window is 2 to 3 s of the whole peak, on a machine that is three-quarters busy, so any stall counts.
We suspect flushes and compactions on the one disk that all the logs sync on, and did not confirm it.

## Lag in the copy

Uncapped, the copy takes every idle core. It moved 1.1 to 1.3 M rows a second, lag's p99 was 223 to 248 ms in four runs, and only 254,000 to 344,000 of the reads
a second were served. Allowing 12 batches in flight did not change that, so the limit is the processor. Capped at 200 MB/s, the copy leaves the traffic
its full rate, and lag's p99 is 48 to 58 ms in seven runs of nine. The other two had 231 ms. With under 100 readings, the p99 is the longest one.
We did not find what caused those.

## The backlog

Timers around each stage, with four shards and four storage nodes, gave the part of the time that each was busy:

| Serial stage | Before | After | Change |
|---|---|---|---|
| A shard's applying goroutine | 80% | 70% | The worker sorts the batch; 16 goroutines read the old documents, not 8 |
| The primary's cache, for replayed rows | 31% | 4% | It is filled while the entry is synced |
| A reverse lane's call | 81% | 67% | The primary checks rows on several cores; large fields are not copied |

That took the drain from 793,000 and 746,000 changes a second (3 M changes) to 875,000 and 873,000 (2 M), with 18 of the 32 cores busy. What is left in a shard's
goroutine is Pebble's insert, and the wait for the old documents, in equal parts. Eight shards and eight storage nodes use the idle cores, and reach the goal.
In reverse the primary's one entry in flight is next: it was being synced 71% of the time.

## Hundreds of storage nodes

With 100 storage nodes and 8,000 writes a second, on a shared machine, the primary took 1.2 cores. Nearly each row that it lacked was a call of its own.
From 16 groups on, gateways read those rows and send them along. The primary uses them only if they are of its epoch and no older than its cache,
and reads them itself otherwise. It then took 0.7 cores. The cost is that hot rows are read in vain. Feeds also got their own share of the log's messages,
5,000 a second in all, so that they do not slow the storage nodes' share.

A test of an old disk failed once during this work. A new leader gave out positions before its epoch had a name of its own, and a storage node that was
ahead of the log accepted one. It now waits for the name.

## HTTP, and the largest transaction

In a profile of client and gateway together, the gateway's own handler is about a tenth of the time. The rest is `net/http` and a system call each way
for each transaction, which the binary form exists to avoid. We changed nothing.

A transaction of 32 MB holds up other writes to its log for about half a second on a shared machine. It is one entry, and the entries after it wait for its sync.
That path was not profiled.

## After the changes for hundreds of nodes

At the peak on one machine, `c16ceb5` and `e8aa00d` ran in turn, with the copy capped. Reads' p99 until ready was 158, 62 and 45 ms before, and 389, 95 and 99 after. The pair that warmed the machine up gave 942 and 190.
CPU and the time to cutover were level. So reads' tail has probably grown on a machine this full, though by less than it varies. We did not find which change did it.

Three more pairs, of `c16ceb5` and `b7974ab`, gave 283, 65 and 35 ms before, and 1,390, 211 and 348 after. The later commit copied 8% to 14% faster under the same cap, and in two runs served only 88% and 97% of the reads.
So the rise is real. It comes with the copy: before `start`, reads' p99 is still 9 to 11 ms. Most of it is older than [credit for loads](credit-from-the-shard.md) and the new checkpoints. With 1.5 M rows,
`6b4b750` gave 215 and 178 ms, and 5,570 while the host was full. `f0ea395` gave 260, 299 and 260, with a copy 7% faster. The cause is still not known.

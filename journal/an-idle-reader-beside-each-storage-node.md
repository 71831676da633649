# Bulk reads run in an idle-class process beside each storage node

## Problem

A scan inside a storage node shares Go's processors and its collector with the application's reads. Slices with yields made that
bearable only at about 12 MB/s. Idle threads inside the node [had failed](throttle-interleaved-lulls.md).

## Design

| Question | Chosen | Not chosen |
|---|---|---|
| How do rows leave? | The node passes the accepted socket to the reader, which does TLS and gRPC itself | A pipe through the node pays for each byte at normal priority. A second port changes every firewall |
| What does it read? | A Pebble checkpoint. The mark stored in it is the high watermark | |
| How fresh must that be? | The source's head once the job has settled, which every task carries | Each worker's own first chunk: every worker then forced a checkpoint, and so a flush |
| How does a mend or a silent change reach it? | It asks the node for a grant before each call. A revision rises with every change outside the log | |
| Who judges damage? | The node. The reader gives only good news, and any other call is made again in the node | |
| What if it starves? | After 3 s of silence the node reads for 10 s | Waiting: a full machine would never finish |

## Numbers

The source had 4 cores of a 32-core VM, 85% to 90% busy under 10,000 writes and 50,000 reads a second. Each row is `scripts/slowdown` with
four or five short rounds and the brake taken out. Growth is of reads / writes against no migration, and is good to about 20 points. Tables are from different VMs.

| 2 M rows in 900 tables, start included | Growth of p99 | MB/s |
|---|---|---|
| In the node, not throttled (`45c2524`) | +570 / +399% | 285 |
| Idle class, in its node's session | +160 / +166% | 198 |
| Idle class, in a session of its own with the least weight | +104 / +114% | 168 |
| The same with a time slice of 0.1 ms | +88 / +111% | 111 |

| 4 M rows in 40 tables, the first 5 s | Growth of p99 | MB/s |
|---|---|---|
| In the node, in slices | +33 / +30% | 64 |
| Reader | +67 / +51% | 101 |
| **Reader that calls `sched_yield` every 48 KiB** | **+7 / +18%** | 57 |
| Reader that sleeps for a moment instead | +20 / +19% | 48 |
| Reader that yields, all nodes in one session | +52 / +58% | 94 |
| Held to 30 MB/s: in the node; the reader that yields | +23 / +32%; +21 / +31% | 29 |

The last row should be no worse than the bold one, so that was in part luck. [A longer run](figures-of-the-throttle.md), with the brake,
had +42 / +45% at 37 MB/s. So the reader's gain over slices in the node is not established.

- **The idle class alone was the wrong guess.** A stand-in that only scanned had cost 15% at 187 MB/s. But `up` gives each node a session, and Linux
  shares the cores between sessions first, so the reader had as much weight as the primary. With a session of the least weight, it
  probably still finishes its time slice before a request gets the core. Hence the yields.
- **One session for all nodes** gave +47 / +45% against +60 / +100% in one pair of runs without yields, and nothing with them. `up` was left as it is.
- **The start was a large part.** The first second's p99 was up by 100% to 400%. A gateway threw away the catalog that it had just read, and
  the next transaction fetched all 900 tables while the others waited, twice in each start. And each of three measurements read tens of megabytes.
  Both are mended, and the first second still has +100%. [A later entry](checkpoints-without-a-flush.md) has its causes, and sends the files as they are.

## The roofline

The 4 cores have 0.4 to 0.6 of a core to spare. A narrow row costs the reader about 1 µs in a profile on a loaded machine: 40% reading
and caching its block, 20% iterating, 10% copying, 10% abridging and 13% sending. That gives 120 to 180 MB/s, which the reader without yields reaches.
Unthrottled, the old scan took 285 by taking the time from production. So even with all idle time used, a migration takes about twice as long as that. The disk and the link were not the limit.

## Not built

- **Reading a copy that serves nobody** adds half to the load of the other two. On separate machines the target was the limit, not the source.
- **A reader for shards.** A standby shard serves nobody. A live one is only scrubbed, at 1.8 GB/s a core, and a collection's scrub needs one snapshot
  from start to end, which a reader that may die cannot promise.

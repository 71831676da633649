# A checkpoint costs the node no flush, and workers read its files as they are

## Problem

With [an idle reader](an-idle-reader-beside-each-storage-node.md) and the brake, a migration on one machine still raised p99 by 42% to 45%, and took ten times as long as with no throttle.
We had blamed the scans. We measured the parts before changing anything.

All figures are of `scripts/slowdown --rows 1500000`: 900 tables, and a source on 4 cores of a 32-core VM under 10,000 writes and 50,000 reads a second.
A run has two or three rounds, so one run's growth is good to about 25 points. CPU time, sampled from `/proc` ten times a second, was far steadier, and it was what showed the causes.

## Where the growth came from

| Stretch, six runs of each | Growth of the reads' p99, % | Storage nodes, cores | Readers, cores | Idle cores |
|---|---|---|---|---|
| No migration | | 1.86 to 2.00 | | 0.57 to 0.69 |
| Start and replay, with the copy held back, 3 s | 98, 52, 19, 82, 61, 30 | 1.89 to 2.46 | | 0.38 to 0.61 |
| All of it with no brake, the first 7 s | 83, 57, 49, 94, 23, 57 | 1.87 to 2.10 | 0.41 to 0.55 | 0.13 to 0.21 |
| **Another cluster's migration**, on other cores and with no disk | 56, 52, -1, 30, 17, 3 | 1.90 to 2.22 | | 0.52 to 0.64 |

- **The copy added nothing that we could see to the start and replay.** The idle class was doing its job.
- **Replay is cheap.** In a profile, sending the log to the feeds took the primary under 0.03 of a core. The follower reads back from the target only.
- **The checkpoint was the largest cause.** It flushed the memtable. That added a level-0 file, and so brought on a compaction: 0.5 to 1 s of a core at normal priority, and
  then 5 s of misses in the block cache. It also emptied the memtable for the stretches with no migration, which flattered the baseline.
- **The start** cost the primary 130 ms to compress its catalog, and the two gateways 280 ms to decode it, since each opened the store four times. Measuring the tables took
  the storage nodes 90 ms without a break, and each reader ran for 50 ms at normal priority before it lowered itself. The first two count the abort too.
- **The machine is a cause too.** A migration that shares only caches, memory and the host with the source raised p99 by 26% on average. The VM shows no SMT siblings,
  so we could not tell those from the shared cache. The source's own compactions fall in some stretches and not in others, which is most of the spread.
- **The target's syncs** are not in these figures, since the script keeps its files in memory.
- **One session for all nodes** changed nothing. It is every second run above.

## Options for the checkpoint

| Option | Verdict |
|---|---|
| Wait for the node's own flush | Up to 30 s for each job |
| Start replay at the flushed position, so that the files suffice | It serves the first copy. The sweep must see the end of the copy, and a table that is copied again its wipe |
| Have the reader fetch the rest from the primary's log | It loads the primary, and misses changes outside the log |
| **Keep each commit's batch until it is in the files** | Chosen. The node links its files and writes those batches beside them. The reader sorts them and flushes them into its own copy, with no sync |

The node pays one copy of each batch, with or without a migration, and holds as much again as its memtables.

## Options for the rows

| Option | Verdict |
|---|---|
| The reader iterates, and sends rows | Kept only for a sweep of rows over 2 KiB, whose hashes cost less than their bytes |
| **The reader sends parts of files, and the worker opens the checkpoint through a file system of its own** | Chosen. Pebble does the merging and checks each block, in the worker |
| `sendfile` | Every connection between machines has TLS, so the bytes must pass through the process. Reading them is a tenth of the reader's time |
| A copy that serves nobody | It needs three replicas, and adds half to the load of the other two. It was not built, since the reader showed no harm of its own to remove |

A worker fetches 128 KiB of a file, and then 512 KiB and 1 MiB as it reads on. It keeps the last 32 MiB.

## What each step gained

Each cell has three runs. Growth is of reads / writes.

| | Brake | Start to ready, s | Growth of p99, % | First second, reads |
|---|---|---|---|---|
| Before, ten rounds on another VM | On | 19 to over 25 | 42 / 45 | 140 |
| No flush, and measuring gives way | Off | 10.3 in one round of six, and over 12 | 23 / 38; 20 / 26; 19 / 26 | 151, 70, 49 |
| And files as they are | Off | 5.7 to 9.8 | 49 / 69; 7 / 16; 23 / 23 | 63, 52, 30 |
| And a cheaper start, with one processor for the reader | On | 9.6 to over 15 | 42 / 46; 38 / 49; 10 / 8 | 106, 57, 22 |
| And [sums](a-sweep-of-stored-sums.md) in the sweep | On | 9.0 to 13.4 | 19 / 24; 17 / 17; 11 / 15 | 22, 31, 38 |
| And grants from the node, not its reader (`b7974ab`) | On | 7.3 to 13.5 | 47 / 52; 11 / 20; 24 / 24 | 31, 19, 34 |
| The same | Off | 7.3 to 11.1 | 49 / 49; 11 / 31; 24 / 23 | 104, 45, 40 |

The last two rows ran on one VM, whose host was busy during the first run. The brake adds about 2 s, and takes nothing off the growth.

One processor for the reader was then timed by itself, with no brake. It gave 7.2 to 9.2 s at 30 / 44, -2 / -6 and 16 / 22%. Four gave 5.7 to 9.6 s at 7 / 27 and 62 / 56%, and 10.5 and 11.1 s while the host was full.
The time is level, and one was kept for its steadier p99. `check` foretold 8.0 s in all of these.

## What is left

The goal was 10%, in twice the 2.6 s that `45c2524` takes with no throttle. This is 20% to 30%, in four times that.

- **Time.** The source has 0.6 of a core to spare, so 5.2 s hold about 3 s of CPU time. The readers use 2.6 to 3, which would just fit, but they get only half of the idle time.
  In a profile, reading and sending were 35% of it, filing the unflushed commits 17%, and Go's monitor thread 15%. The disk and the link are far from full.
- **Growth.** These runs cannot tell it from that of a migration which never touches the source. On one machine, that part falls only if the workers and the target run more slowly. Whether it is under 10% on separate machines has not been shown.
- **Wide rows** gained little: 6.6, 6.6, 7.5 and 11.9 s, and twice over 15, at 51 / 58, 25 / 51 and 40 / 56%. That source has 1.9 idle cores and a p99 of 3.5 ms, and the readers use a third of a core. Its parts were not measured.
- **A shard has no reader.** Its loaded documents lie in its log's files as well as in Pebble's, so a checkpoint would have to pin both.

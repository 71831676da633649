# The slowest writes wait for a disk that has slowed, and three cures showed nothing

## Problem

With default settings on one machine, the writes' p99 [grew up to ninefold](what-a-slow-request-waits-for.md#against-the-baseline-on-a-quiet-machine) in some runs and under threefold in others. The goal is 25%.
All runs here had a VM of 32 cores, whose one disk has ext4 with no journal.

## The trace

Two runs of 20 M rows sampled the disk's counters each second. The second also ran under `perf trace`, which listed every sync of over 12 ms.

| | Written, MiB/s | Flushes a second | A flush, ms | Slow `fsync` calls a second | Writes' p99 before and during, ms |
|---|---|---|---|---|---|
| First run, most of the copy | 450 to 810 | 1,470 to 1,820 | 0.15 | | 9.3 to 19.7 |
| Second run, eight seconds of it | 650 to 750 | 1,800 to 1,960 | 0.13 | At most 8 | 10.4 to 65 |
| Its next four | 340 to 450 | 520 to 920 | 0.4 to 0.8 | 57 to 79 | |

So the worst figures probably come from one spell of a few seconds, in which the disk did half as much and took five times as long over a flush. The host withheld no core then, and little was deleted.
Why the disk slowed is not known. The host's own writing back is the guess, and the trace does not rule out a compaction.

A commit is slow then because it goes to the disk so often. The sync of an append makes five requests, and that of the file which notes the log's end nearly three.
Each may wait behind a piece of 256 KiB from each of four shards, which is 3 ms at 345 MiB/s. A write waits for the group before it too, so that comes to 48 ms, near the 65 seen.
At the disk's usual 1.6 GB/s the same sum is 10 ms, which is the first run's growth. **That is the roofline: 25% allows 2.5 ms, or one piece at a time on the whole machine, on a disk that never slows.**

## What was tried

`ef605b4b` has these behind a variable. They took turns with 14 M rows. In brackets are the core-seconds that the host withheld in the run.

| | To the cutover, s | Reads' p99, ms | Writes' p99, ms |
|---|---|---|---|
| No change | 32.6 (166), 21.1 (27), 18.5 (36) | 31, 15, 20 | 61, 29, 44 |
| Small tables spread among the large | 24.7 (104), 18.4 (9), 16.9 (3) | 23, 13, 12 | 50, 24, 25 |
| A shard that stands aside gathers 1 MiB or 15 ms for a sync | 23.2 (105), 17.5 (2), 17.0 (2) | 35, 12, 11 | 69, 25, 22 |
| Pieces of 64 KiB | 22.4 (41), 19.6 (11), 17.5 (10) | 15, 12, 13 | 29, 23, 29 |

**None was kept.** Each looks faster than no change, but in every round the host took most from the unchanged run, and the figures follow that. No run with a quiet host met a slow spell, so smaller pieces were not tested where they should help. They cost no time that shows, and are the first to try again.
Gathering raised the cutover's pause from about 30 ms to 70. The commit also has a rest after each slow piece, which was not run.

Spreading the small tables was for the copy's last four or five seconds, in which it writes under half as fast. The copy got no shorter by it.

| Not built | Why |
|---|---|
| `fdatasync` | It saved one request of five for an append, and none for an overwrite |
| Log files that are filled beforehand and used again | An append would make three requests for five. But a sealed file's size says where its entries end, and loaded documents stay in those files |
| Writing loads once | They [already are](document-store-loading.md) |
| Paced deletions | Under 70 MiB were freed in any second of the copy |

The time is bound by cores. The workers, the target and the control nodes used 298 core-seconds in 25 s, and the first two keep to 16 cores. In a profile on 4 cores, no function had over 7% of a worker to itself.

## A source on cores of its own misses both goals

`scripts/slowdown ./tidemark --rows 1500000 --writes 8000 --reads 40000 --transfer-fraction 0 --rounds 8 --rest 2s --longest 12s --settle 500ms --migrations default,off`, on `e0be5720`.
That is four fifths of the traffic that kept the source's 4 cores 85% busy.

| | Growth of the reads' p99, % | Of the writes' | MB/s | To ready |
|---|---|---|---|---|
| Control | 8 (−12 to 38) | −1 (−21 to 37) | | |
| **Default settings** | **19 (10 to 29)** | **29 (17 to 43)** | 68 | 9.2 to 10.8 s in three rounds, and over 12 in five |
| Throttle off | 786 (625 to 974) | 491 (395 to 625) | 267 | 3.0 to 4.7 s |

The goals were 10%, in 1.5 times the unthrottled time. The reads grew by 30% to 40% in the first three seconds, and by 3% to 17% after them.
A migration of another cluster on such a machine has added 26%, so this rig may be unable to show 10%. The time has [a roofline](an-idle-reader-beside-each-storage-node.md) of twice the unthrottled at 85% busy. Why five rounds took longer was not recorded: the brake is the likely cause.

Nothing was measured or changed for [a lone PostgreSQL](short-statements-on-a-busy-postgres.md). Its rig keeps MongoDB's files in memory, so a shared disk is not the cause there.

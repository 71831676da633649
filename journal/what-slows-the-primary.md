# What triples PostgreSQL's p99 is the machine, the start and long statements

## Problem

p99 on the primary tripled even when a standby served every bulk read, [throttled or not](a-share-steered-by-queues.md#against-the-earlier-brake).

## The benchmark did not keep the servers apart

Since `3ca53e65` the testbed started each server on all cores that the process had at first, which undid the benchmark's `taskset`. PostgreSQL, MongoDB and the workers shared all 32, and pgbench shared its four with them.
So the earlier figures for the share on PostgreSQL are those of one shared machine. That is fixed. Runs to size its part were lost to a busy host.

`BenchmarkCausesOfSlowdown` now adds one part at a time. The primary has four virtual cores and the disk. The VM does not show which of them share a physical core.
Steps last 2 to 4 s, in a fixed order, and p99 is that of the middle second. So the figures are rough, and each step has the start-up of its part.

## With a standby

There were 7,000 calls a second, and a million rows of 300 B. **Only one run of three had a quiet host.**

| Step | p99 of reads, µs | Of writes | Primary busy | A call's CPU, µs | Tidemark's sessions, of a core |
|---|---|---|---|---|---|
| No migration, three times | 744, 664, 680 | 3,168, 2,720, 2,848 | 43% | 233 | |
| **No migration, and 16 other cores compute** | **2,592** | **12,672** | 67% | 356 | |
| `pg_recvlogical` | 696 | 2,912 | 48% | 236 | |
| The copy of another server | 792 | 8,832 | 46% | 246 | |
| **`start`** | **97,280** | **206,848** | 62% | 259 | 23% |
| The 4 s after it, with no copy | 2,656 | 10,112 | 55% | 255 | 26% |
| The copy, at 20 MB/s | 888, and 1,584 pooled | 9,088 | 58% | 287 | 13% |
| The sweep | 1,296 | 6,336 | 62% | 273 | 26% |
| The 4 s after ready | 1,424 | 6,080 | 59% | 307 | 5% |
| Tidemark frozen, which leaves its triggers | 712 | 3,296 | 48% | 262 | |

Work that never touches the primary nearly quadruples its p99, since each call then takes half as much CPU again. The copy of another server triples the writes' p99, as our own does.
So one VM cannot show 10%. The reads' doubling during the sweep and after it is not explained.

In the other two runs the host took 5% to 47% of the primary's cores. p99 was 3 to 12 ms with no migration, 0.5 s beside the computing cores, and 1.8 and 3.0 s in the copy. They did not get to the sweep.

## With none

Six runs on a quiet host had 9,000 calls a second, which kept the primary 35% to 46% busy. Its p99 was 536 to 632 µs for reads, and 2.1 to 2.7 ms for writes. Tidemark's statements were tracked.

| Step | Growth of the reads' p99, % | The writes' | Tidemark's sessions, of a core |
|---|---|---|---|
| `pg_recvlogical` | 23, 5, 35, 23, 15, 27 | 37, 40, 12, 31, 17, 81 | |
| `start` | To 91, 67, 49, 75, 59 and 34 ms, pooled | | 16% to 19% |
| The 3 s after it, with no copy | 277, 199, 181, 268, 229, 63 | 277, 175, 120, 162, 124, 118 | 15% to 21% |
| The next 3 s: replay and its proof | 25, 34, 8, 38, 28, 27 | 39, 127, 25, 70, 71, 60 | 6% to 7%, and 10% to 14% for the sender |
| The copy's first 3 s, unbraked under a cap of 28 MB/s. It made 14 to 19 | 446, 248, 216, 257, 270, 348 | 368, 201, 130, 207, 213, 166 | 28% to 48% |

Three more runs on the busy host began at 72% to 94% busy. Replay took the reads' p99 from 3, 33 and 3 ms to 46, 248 and 13, and a copy overloaded the server in both runs that got so far.

- **Settled replay costs reads little more than a plain reader does,** and a plain reader is already over 10%. It costs writes more. The bookmark's 20 commits a second are a suspect.
- **`start` stalls calls for tens of milliseconds.** The longest `enlist`, which locks a table, took 41 to 100 ms.
- **The seconds after it triple p99,** and weighed heavily in stretches of 15 s. The catalog's version was read 12 or 13 times in 3 s, for up to 9 ms each, and the tables were described again. Later it is not among the costliest.
- **The copy begins with long statements.** With `max_slowdown: off` a scan took up to 21 ms, and the search for a range's end up to 36 ms.
- **The count of spare connections ran before most chunks,** 118 to 153 times in 3 s. A trial that counts once a second took Tidemark's sessions from 48%, 39% and 41% of a core to 32%, 28% and 30%.
  The reads' p99 went from 3.1, 2.0 and 2.3 ms to 2.1, 2.0 and 2.4, so no gain shows there.

## What stands in the way

The goal of 7 MB/s a core within 10% is missed: these runs made 3.5 to 4.8 at over 200%. The log's reader alone uses up the 10% on a lone primary.
The machine's own part has to be taken out on separate hosts, over minutes. The default brake on a lone primary, and 900 tables, have not been timed with the servers apart.

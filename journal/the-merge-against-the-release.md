# The merged build, timed against v0.6.0

## Method

`bench/realdb --shards 4 --rounds 1`, with default settings and every value compared, on a VM of 32 cores that ran nothing else.
One build of the benchmark drove both programs, e5ac6cd4 and 49261b80, in turn, three times each.
The scales were 0.4 for `narrow` and `wide`, 0.2 for `backlog` and `return`, and 0.25 for `return-wide`. `tables` had 300.

The VM's cores waited for the host's for 545, 7 and 28 s in the release's runs, and 205, 13 and 332 s in the merged build's. So the second pair is the cleanest.

| | v0.6.0 | Merged |
|---|---|---|
| 3.2 M narrow rows, seconds to ready | 18.4, 15.3, 15.9 | 18.0, 14.1, 14.1 |
| Of those, to copy | 14.7, 11.4, 12.2 | 14.2, 11.1, 10.8 |
| 80,000 wide rows, seconds to ready | 14.8, 7.4, 7.2 | 7.0, 5.0, 5.1 |
| 300 small tables, seconds to ready | 15.8, 16.1, 14.8 | 14.3, 14.4, 14.5 |
| A backlog, thousand changes a second | 66, 101, 96 | 89, 106, 84 |
| A backlog on the way back, likewise | 82, 101, 95 | 142, 105, 84 |
| **Wide rows on the way back, thousand a second** | 7.6, 10.0, 9.8 | **6.2, 5.9, 5.4** |
| **The largest process in the narrow copy, MiB** | 438, 444, 437 | **561, 556, 573** |
| PostgreSQL's CPU for a narrow row until ready, µs | 5.6, 5.3, 5.4 | 8.1, 8.1, 7.9 |

## What is worse

- **Wide rows come back at 0.6 times the rate.** Each is logged twice, 32.8 KB against 16.3, since it passes through [the spool](the-spool.md). That is the price of a rollback from a dead target.
- **The largest process takes 120 MiB more,** and was over the goal of 512 MiB. The peak came at the sweep's start, when the live heap jumped before the collector's pace had followed, and no free pages were returned.
  A worker now also has a memory limit that follows its live heap. For 2 M rows on a busy machine that gave 494 and 493 MiB, against 570 in one run without, at the same CPU.
- **The sweep costs PostgreSQL 2.7 µs more a narrow row.** The copy's share did not change. The cause has not been isolated.

The two backlogs show no difference beyond the noise. The other figures of `bench/realdb`, `peak` among them, were not run.

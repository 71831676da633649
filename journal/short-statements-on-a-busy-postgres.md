# A busy PostgreSQL is read in short prepared statements, and replay is what is left

## Problem

A lone PostgreSQL that was 70% busy got 1 to 2 MB/s, and its p99 tripled. The goal was 30 MB/s within 10%.

## A request waits for the core that a scan holds

PostgreSQL had 2 cores, 62% busy under pgbench with no `fsync`. A script read rows of 300 B at 15 MB/s, which is the goal's rate for each core.
It changed its way of reading at random every 0.5 s, 30 times each. Figures are the geometric mean of each turn's p99, against turns with no reading, and the control was within 4%.

| The same rate, read as | The scan's share of a core | Growth of p99: reads, writes |
|---|---|---|
| Two statements of 3.6 MB at once, as without the brake | 4% | +106%, +77% |
| 11 of 135 rows in a row, as under it | 13% | +18%, +17% |
| **135 rows, prepared, evenly spaced** | **9%** | **+9%, +10%** |
| 40 rows, prepared, evenly spaced | 13% | +10%, +8% |
| The same, resting longer after a slow one, which gave only 10.5 MB/s | 9% | +15%, +17% |
| One long statement that calls `pg_sleep` about every 40 rows; every 100 | 12%; 10% | +10%, +11%; +44%, +32% |
| No scan, and 500 probes a second | 3% | -7%, -3% |

So scans of a busy primary are now prepared, have 1 ms between them, and stay short when the brake comes off.
In an earlier run at 45% busy, spacing alone gained nothing (+26% against +21%), so the second gain is probably from preparing. The rest is there to bound an unbraked connection.
Backing off after a slow statement was the wrong guess.

## Replay

| On the source at 1,500 commits a second, from `schedstat` | Of one core |
|---|---|
| The WAL sender: 38% of it sends, and 21% waits and wakes | 8.8% |
| Probes | 3.7% |
| Tidemark's other statements | 1.5% |
| The fence's trigger, in a profile of the application's backends | About 1% |

At 3,000 commits that makes 25% of a core, or 6 points of four cores. If waits grow as 1 / (1 - busy), going from 70% to 76% adds 25%, and the sender alone 17%.
That is the roofline: **no reader of the log on this primary stays within 10%.** A standby that decodes is the way to get there. [Slowing the sender](throttle-replay-on-postgres.md) was tried before, and nothing of replay was cut here.

## Whole migrations: the goal is missed

`BenchmarkLonePostgres` with `-pgbench-scale 20 -slowdown-flags '--rounds 2 --rest 2s --longest 6s --settle 500ms --migrations default,replay'`, in turn on a VM of 32 cores. Its rows have 100 B.
The stretches are short, so the start weighs heavily, and most of all in replay's.

| Three runs each | MB/s | Growth of the reads' p99, % | The writes' | The reads', pooled |
|---|---|---|---|---|
| Replay alone and the start, all six runs | | 51 to 554 | 66 to 343 | 6 to 1,008 |
| `eb95aa9a`, starting at 2 MiB/s | 1, 1, 1 | 1,302, 413, 645 | 554, 310, 418 | 1,145, 1,034, 1,000 |
| `119f5356`, prepared and starting at 32 MiB/s | 4, 6, 5 | 959, 688, 1,454 | 482, 460, 621 | 244, 4,511, 6,435 |

The source was about 70% busy with no migration and 85% to 97% with one, at either rate. The table of replay explains a third of that.
The rest is not attributed. It did not show with a built-in target on one core, so it may be the host's cores slowing each other once six members of MongoDB work.

Starting at 32 MiB/s was a mistake: on a server that replay has nearly filled, it made a backlog in two runs of three. The work now starts at the floor, which went from 1 MiB/s to 4, or 2.5% of a core with rows of 300 B.
That last state was not timed on 32 cores. On 2 cores that were 70% busy, one run settled at 11 MB/s, or 100,000 rows a second. The reads' p99 went from 1.5 to 2.3 ms with no migration to 1.6 to 2.1 with replay, and 3.5 to 4.7 with the copy.

## `status` counts replay

Where the application bypasses the gateways nothing was known from before the start, so `status` left out most of the harm. `start` now probes a busy PostgreSQL for a second first.
That costs the second, and 500 probes give only a rough p99.

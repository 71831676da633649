# PostgreSQL to MongoDB on separate machines

## The questions

On one machine MongoDB's CPU is the limit, there are no links, and a shard has one member. So one machine cannot say:

1. Whether four times the shards, workers and standbys give 3.2 times the verified rate, and what bends if not.
2. What one standby, worker and pair of shards carry in wide rows, and so how many make 4 TB an hour.
3. Whether 80,000 durable writes a second over 900 tables keep the lag's p99 under 1 s and the pauses under 0.5 s. One machine has not even served that load.

The smallest cluster that answers them grows from one *unit* to four. A unit is a standby, a worker, a router and two shards of three members, each on a machine of 4 cores.
The primary has 8 cores, and so has the machine with the control nodes and the benchmark. That is 12 machines, and then 39.

They were virtual machines about 2 ms apart, on a network that runs in tunnels on their own cores. At any moment one or two lost 25% to 50% of their CPU to their hosts. Settings were the defaults, the build was `c52cd73d`, and every value was compared after each copy.

## Four times the machines

`realdb --running --scale 0.4 narrow wide` on one unit, and `--scale 1.6` on four. With one unit its machine ran two workers.

| Seconds to copy; to ready | One unit | Four units, four times the rows | Verified rate |
|---|---|---|---|
| 3.2 M narrow rows for each unit | 35.8; 42.5 and 33.6; 39.9 | 46.8; 54.9 and 46.2; 54.5 | 78,000 to 234,000 a second: **3.0 times** |
| The release, one run | 30.5; 42.7 | | |
| Plain inserts | 29.0 and 25.8 | | |
| 1.2 GB of wide rows for each unit | 12.4; 13.6 and 11.8; 13.1 | 20.2; 21.8 and 22.4; 24.4 | 90 to 208 MB/s: **2.3 times** |
| The release, one run | 14.8; 21.4 | | |
| Plain inserts | 8.1 and 6.4 | | |

Both miss 3.2. With three members the narrow copy is 79% of plain inserts, and it was slower than the release's one run.

| Busy in the copy, on four units | Standbys | Workers | Routers | Shards' primaries |
|---|---|---|---|---|
| Narrow | 5% to 8% | 21% to 30% | 25% to 36% | 59% to 87% |
| Wide | 13% | 25% to 31% | 32% to 38% | 33% to 64%, and one lost 28% more to its host |

Every chunk goes to every shard, so the slowest primary sets the pace, and the slowest of eight is slower than the slowest of two. Nothing that there is only one of was over a tenth busy.

For wide rows each worker sent 70 to 128 MB/s in its first seconds, and then all four swung between 20 and 115 together. We take that for one shard after another stalling, and did not confirm it. The first 4 s of each run are checks and preparation. The steady rate was 280 MB/s, which is **1 TB an hour with four standbys**, against the goal of 4. One unit alone carried 148 MB/s, so 4 TB an hour takes 8 units if nothing bends, and 16 at the rate seen here. Standbys are not what is short: one sent 177 MB/s in a sweep at 43% of its CPU.

## The peak over 900 tables

It was missed by far, and showed two faults that one table never could: see [replay over many tables](replay-over-many-tables.md).

## More shards alone, with an earlier release

| Shards | Copy, thousand rows/s | Seconds until ready | Backlog, thousand changes/s |
|---|---|---|---|
| 4 | 129, 132, 135 | 49, 50, 54 | 56, 54, 52 |
| 8 | 187, 224, 194 | 41, 35, 40 | 97, 127, 123 |
| 16 | 226, 225, 253 | 35, 34, 32 | 101, 133, 117 |

These runs were at about commit eae6cd9. The reader has changed since, and they were not repeated.

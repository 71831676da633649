# Figures from PostgreSQL to MongoDB, up to v0.6.0 and just after

The target has eight shards of three members, each on its own machine. Tidemark has its default settings.

The journal says [where each limit is](mongodb-where-each-limit-is.md), and has the designs tried for [shards](mongodb-one-shard-for-each-transaction.md),
[unique values](unique-values-on-many-lanes.md), [the sweep](mongodb-sweep-in-one-pass.md), [the way back](mongodb-way-back-by-shard.md), [the stream](postgres-a-shut-window.md) and [the backlog](postgres-backlog-in-windows.md).
It also has [older figures from one machine](peer-figures-on-one-machine.md), with 900 tables, 1 MB rows and other keys.

## The whole job over 900 tables

`realdb --running --rounds 1 --scale 1.5 --writes 20000 --reads 2000 peak-large` migrates 27 M rows of 300 B, or 8.1 GB, of which four fifths are in the 20 busiest tables.
Durable writes run from before `start` until after a rollback, 30% of them on ten keys. Then every value is compared.

These are single runs of commit a953b12f on 32 AMD EPYC VMs, 2 ms apart, on shared hosts. PostgreSQL 18, its standby, two routers and two workers had 8 cores each.
Each member of MongoDB 8.3 had 4 cores and 1 GB of cache. The kernels' caches held the data, and PostgreSQL had `full_page_writes` off.

| Writes a second | 20,000 | 20,000, with faults | 80,000 |
|---|---|---|---|
| Seconds until ready | 199 | 232 | **Not ready in 758** |
| Copy, thousand rows/s | 217 | 172 | 220 at first, then 70 |
| Lag in the copy, s | p99 5.9 | Up to 16 | Over 70 at the end |
| Lag p99 before the cutover, s | 0.80 | 13 | |
| Lag p99 before the rollback, s | 1.5 | 0.86 | |
| Pause of the cutover, and of the rollback, s | 1.8, 0.9 | 1.2, 1.0 | |
| Values | Equal | Equal | Not compared |

The faults were a shard's primary and a worker, killed together in the copy and again before the cutover.

- **These machines do not carry 80,000 writes a second over 900 tables.** PostgreSQL served 58,000, and a change whose row was outside the cache cost a shard's primary about 570 µs.
- The goals of 1 s for the lag's p99 and for both pauses are missed at 20,000 too. The runs do not show that production's p99 stays within 10%.
- The verified rate is 41 MB/s, a quarter of what the standby's link allows. At that rate 48 TB of such narrow rows takes 14 days. Twelve hours would need about 220 such shards, if the rate grew in step with them.

[The journal](where-the-time-goes.md) shows where the time goes. The sections from [Conditions](#conditions) on are of earlier builds, and mostly of one table.

## Running it

```sh
go build -o . ./cmd/tidemark ./bench/realdb
realdb() { ./realdb --postgres "$POSTGRES_URL" --mongodb "$MONGOS_URL" --dsync /path/to/dsync "$@"; }
realdb --limits backlog
realdb --limits --scale 0.4 wide
realdb --scale 0.5 return
realdb --schema indexed --scale 0.125 narrow
realdb --schema unique --scale 0.1 backlog
realdb --schema unique --scale 0.05 --swap-every 300 backlog
realdb --rounds 1 --duration 630s --json lag
realdb --scale 0.3 --writes 40000 --duration 6s application
```

The URLs are those of a superuser and a root user. Without them the benchmark starts servers from `PATH`, with `--shards` shards. `--dsync` is optional, `--limits` adds the plain clients,
`--tidemark A,B` has two builds take turns, and `--json` prints every run. `--cache` shrinks the servers' caches.
The figure `peak` is `peak-large` with tables of one size. Both end with a table of their phases: the seconds, the lag, the CPU, and the p99 of single requests beside a control with no migration. The others are `sparse`, `random`, `uuid`, `megabyte`, `jsonb`, `parts`, `tables`, `busy` and `transaction`.

## Conditions

- The machines were AMD EPYC VMs about 2 ms apart. PostgreSQL 18, each of two routers and the tool had 8 cores, and each member of MongoDB 8.3 had 4.
- The VMs shared their hosts, and the tool's machine lost 5% to 25% of its CPU to them. The same run could differ by 70%, so compare only within a table.
- Both tools wrote with `w: majority`. All of Tidemark's nodes ran on the tool's machine, and count in its CPU.
- Tidemark was about commit e931c00 for narrow rows, the backlog and the peak, where the config servers had three members. It was b18abfd for the secondary indexes, de82b63 for the way back and 9aabe04 for the rest.
- dsync was commit 0a071d9, with `GOGC=400 --load-level Beast --writer-batch-size 1000 --stream-max-batch-size 1000`,
  pages of 1,000 narrow or 250 wide rows, and partitions of 20 pages.
- The tools took turns, each into a new database. After each copy or backlog the benchmark compared every value with the source.
- A copy runs from the start of the migration until the tool reports it done, which for Tidemark includes about 4 s of checks and preparation. **Ready** adds the sweep of both sides. dsync was not asked to verify.

Runs are in the order made. CPU is the tool's own, in µs a row or change, as the median of the runs.

## Copy

| 8 M rows of 300 B, two runs | Thousand rows/s | Seconds until ready | CPU |
|---|---|---|---|
| Tidemark | 301, 273 | 49, 54 | 7.2 |
| dsync | 163, 178 | | 24 |
| Plain inserts from memory, each batch on one shard, 4 M | 441 | | |

The slowest shard's primary sets the rate. With the tool on a machine whose link to PostgreSQL carried only 90 MB/s, one run gave 202,000 a second and was ready in 80 s.

| 80,000 rows of 15 KB | MB/s | Seconds until ready | CPU |
|---|---|---|---|
| Tidemark | 61, 95, 86 | 33, 24, 25 | 267 |
| dsync | 109, 104, 150 | | 122 |
| Plain inserts from memory | 148, 204, 207 | | |

Wide rows are limited by the link of the tool's machine.

| 1 M rows of 300 B, with three secondary indexes | Thousand rows/s | Seconds until ready | CPU |
|---|---|---|---|
| Tidemark | 128, 116, 117 | 11, 12, 12 | 13 |
| dsync | 125, 133, 138 | | 24 |

## Backlog

The tool is paused while 2 M single-row updates commit, 30% of them on 10 keys. The time runs until 1,000 rows inserted after them are in MongoDB.

| | Thousand changes/s | CPU |
|---|---|---|
| Tidemark, which also reads each key back | 104, 105 | 22 |
| dsync, one run | 35 | 57 |
| Plain replaces from memory, with no read back | 244 | |

Tidemark reads such a backlog through [four temporary slots](postgres-backlog-in-windows.md).

## A unique index

The table has three secondary indexes, and one is unique. It therefore [stays whole](../docs/mapping.md#sharding), and these runs had a single shard of three members with 8 cores each.

| Thousands a second | Copy of 800,000 rows, with the indexes | Backlog of 200,000 | Backlog of 100,000, with two rows swapping values once in 300 |
|---|---|---|---|
| Tidemark | 36, 37, 35 | 54, 54, 56 | 10, 11, 13 |
| The same with no index unique | 37, 34, 36 | 59, 56, 62 | 58, 48, 47 |
| dsync | 35, 35, 34 | 33, 33, 27 | |

With one swap in 20,000 changes, Tidemark drained 29,000, 33,000 and 33,000 a second.

## More shards

| Shards | Copy, thousand rows/s | Seconds until ready | Backlog, thousand changes/s |
|---|---|---|---|
| 4 | 129, 132, 135 | 49, 50, 54 | 56, 54, 52 |
| 8 | 187, 224, 194 | 41, 35, 40 | 97, 127, 123 |
| 16 | 226, 225, 253 | 35, 34, 32 | 101, 133, 117 |

These runs were at about commit eae6cd9. The reader has changed since, and they were not repeated.

## The peak

The load is 80,000 writes a second on a table that starts with 1 M rows. A tenth are inserts and a twentieth are the halves of transfers. The rest are updates, and 30% of all writes are on 10 keys.
On PostgreSQL each update and each transfer is a transaction with `synchronous_commit` off. On MongoDB the updates go about 125 to a transaction on one shard, and the transfers 125 to a transaction across the shards.
Lag is the time from sending a durable insert, 50 times a second, to reading it on the other side. Both switches are made under the load.

This is one run of 630 s each way, on a build with timers added. In each direction one shard's primary was killed with `SIGKILL`, and started again 20 s later. At the end every value was the same on both sides.

| | Forward | Back |
|---|---|---|
| Writes a second that were acknowledged | 79,800 | 78,400 |
| Lag p50 | 0.16 s | 0.14 s |
| Lag p99, whole run | 10.1 s | 5.7 s |
| The failover: longest lag, and the time until it was under 1 s | 12.5 s, 51 s | 11.9 s, 11 s |
| Lag p99 outside the failover | 3.1 s | 0.65 s |
| Minutes with a p99 under 1 s, of 11 | 7, at 0.30 to 0.40 s | 10, at 0.31 to 0.63 s |
| The switch's pause | 0.55 s | 0.42 s |
| The workers' and control nodes' CPU, µs a write | 28 | 26 |

Forward, the lag was also over 1 s for 43 s, and up to 3.5 s, after the network from PostgreSQL had slowed. A second benchmark was running in the same network then.
One stream has about half as much again in reserve, so each second of a stall takes two to four to make up.

A run of 10 s on the same machines, with an earlier reader, had pauses of 1.3 s and 0.56 s. After a cutover under this load, it took 25 to 35 s until a rollback would be accepted.

## The way back

MongoDB is live. Replay is paused while 1 M `$inc` updates commit, 30% of them on 10 keys, in transactions of 250 across the shards.

| | Thousand changes/s |
|---|---|
| Tidemark | 135, 161, 160 |
| Tidemark, with a table that stays on one shard for its unique index | 67 |
| A plain client that only reads a stream from each shard | 156 to 226 |

One shard's change stream is the limit for a table that stays whole. On one 32-core machine, with one shard of one member, a table with three secondary indexes came back at 51,000, 47,000 and 47,000 a second,
and at 48,000, 57,000 and 53,000 with one of them unique (`--shards 1 --scale 0.2 --schema unique return`).

With the way back running at 40,000 writes a second, a single update of the application's had a p99 of 31, 19 and 23 ms in three stretches of 6 s.
There is no valid figure after `finish` to set beside it.

## The pause on one machine

The longest transfer of [the example application](../examples/transfers/README.md) at a switch, with 900 tables and a replica set of three.
The goal is 250 ms.

| | ms |
|---|---|
| Cutover | 138, 126, 148, 156, 170 |
| Rollback | 119, 138, 107, 145, 161 |

```sh
go test ./test/realdb -v -run ThroughSwitches/three -switches 5 -other-tables 898
```

## Memory

A transaction that inserts some rows, and then one that updates them all beside a sweep, took the largest worker to 385 MiB at 300,000 rows,
446 MiB at 2 M and 443 MiB at 5 M, where the whole test took 180 s on 32 cores. A worker keeps its heap within 400 MiB. These are single runs of `go test ./test/realdb -v -run HugeTransaction -huge-rows N`.

## What the primary pays

| Primary about 65% busy, default settings | Tidemark's sessions, of one core | The whole machine | Growth of p99: reads, writes | Ready after |
|---|---|---|---|---|
| With a standby, 8 rounds | 2.9% | +1.6% | -10% (-20 to +1), -6% (-16 to +7) | 35 s (28 to 45) |
| With a standby, 3 earlier rounds | 3.0% | +4.3% | +42% (+12 to +102), +45% (+10 to +103) | 39 s (32 to 45) |
| With a standby and the throttle off, 3 rounds | 2.7% | +3.9% | +14% (-5 to +33), +18% (-3 to +46) | 41 s (28 to 49) |
| Alone, 3 rounds | 20% | +11% | +55% (+42 to +67), +49% (+35 to +56) | One of three within 40 s |

These are from [`tidemark bench slowdown`](../internal/tool/bench/doc.go), against no migration at all. PostgreSQL 18 and its standby had a 4-core virtual machine each, 2 ms apart,
under 11,000 statements a second from pgbench, a sixth of them writes. The table had 500,000 rows of 300 B. The target, two shards of three members on 12 cores, set the pace.
The hosts were shared, and the control differed from itself by up to 18%, so the runs do not show whether p99 stays within 10% with a standby. Alone, it did not, though those runs began with [the brake](figures-of-the-throttle.md#postgresql) off.

A lone primary pays about 6 s of a core for each million such rows that are copied and proved, and 8% of a core for each 1,000 commits a second.
The start costs it about 0.4 s of a core, with or without a standby. While PostgreSQL is live, the fence adds this to a statement on one row (`BenchmarkGuards`):

| | Read | Write |
|---|---|---|
| Prepared | Nothing | 1.5 µs |
| Planned each time | 2.1 µs | 3.4 µs |

Those leave out the row trigger that stops subscriptions, for which the server fetches each updated or deleted row once more. Updates of 100 rows [run about a quarter slower](what-the-fixes-cost.md#with-the-later-fixes).

## A rehearsal's estimates

`rehearse` times the making of the collections, the copy, the indexes and a sweep, scales each table's part by its rows, and allows half as much again for what a migration does beside. The time is for workers like this machine, with no throttle and no writes.
A sample fits MongoDB's cache, so expect more for indexes that do not. The size on disk is computed by compressing some of the documents.

These compare `rehearse --sample-mib 16` with the time from `start` to ready under `max_slowdown: off`. Each is one run, with everything on five or six cores of a busy machine. No large migration has been compared.

| Schema | Seconds: estimated, found | Documents, MiB | Disk, MiB |
|---|---|---|---|
| 1.5 M narrow rows with a composite key | 17.0, 14.1 | 110, 110 | 99, 91 |
| 120,000 rows of 1.5 kB with a text key | 6.1, 6.9 | 170, 171 | 165, 192 |
| Three tables of 620,000 rows, on two shards | 7.3, 9.7 | 72, 73 | 59, 77 |

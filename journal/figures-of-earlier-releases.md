# Figures of earlier releases

The manual had three pages of figures from a dozen commits, many with the throttle off, and a reader could not tell which held for the program in hand.
It now gives today's figures, each once. The others are here as the manual had them, since several runs were never repeated.
All are of v0.4.0 or before, but for the last table under [the throttle](#built-in-engines-on-one-machine).

## PostgreSQL to MongoDB on eight shards

The target has eight shards of three members, each on its own machine. Tidemark has its default settings.

| Figure | Tidemark | Against | Goal |
|---|---|---|---|
| Copy, 300 B rows | 287,000 rows/s | 1.7 times dsync | 2 times: missed |
| Copy, 15 KB rows | 86 MB/s | 0.8 times dsync | 2 times: missed |
| Start to `ready`, 8 M rows | 51 s | dsync copies, with no proof, in 47 s | Less than dsync: missed |
| Backlog | 104,000 changes/s | 3 times dsync | 4 times, and 190,000: missed |
| Backlog with a unique index, on one shard | 54,000 changes/s | 90% of the rate when the index is not unique | 70%: met, while no values change hands |
| Lag at 80,000 writes/s for 10 minutes, forward | p50 0.16 s, p99 3.1 s outside a failover | | p99 under 1 s: missed, by one stretch of 43 s |
| The same on the way back | p50 0.14 s, p99 0.65 s outside a failover | | p99 under 1 s: met outside the failover |
| A shard's primary killed in each direction | Nothing lost, and lag of up to 12 s | | Nothing lost: met |
| The pauses under that load | Cutover 0.55 s, rollback 0.42 s | | Under 0.5 s: missed by the cutover |
| Backlog on the way back | 160,000 changes/s | 8 times the release before | 160,000: just met, and missed in one run |
| The same with a unique index, on one shard | 53,000 changes/s | As fast as when the index is not unique | 70%: met, while no values change hands |
| The application's p99 with the way back running | 23 ms | No valid run after `finish` | Within 10%: not shown |
| Four times the shards, workers and standbys | | 3.0 times the verified rate, and 2.3 for wide rows | 3.2 times: missed |

Each figure is the median of the runs below. The journal says [where each limit is](mongodb-where-each-limit-is.md), and has the designs tried for [shards](mongodb-one-shard-for-each-transaction.md),
[unique values](unique-values-on-many-lanes.md), [the sweep](mongodb-sweep-in-one-pass.md), [the way back](mongodb-way-back-by-shard.md), [the stream](postgres-a-shut-window.md) and [the backlog](postgres-backlog-in-windows.md).
It also has [older figures from one machine](peer-figures-on-one-machine.md), with 900 tables, 1 MB rows and other keys.

### Running it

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

### Conditions

- The machines were AMD EPYC VMs about 2 ms apart. PostgreSQL 18, each of two routers and the tool had 8 cores, and each member of MongoDB 8.3 had 4.
- The VMs shared their hosts, and the tool's machine lost 5% to 25% of its CPU to them. The same run could differ by 70%, so compare only within a table.
- Both tools wrote with `w: majority`. All of Tidemark's nodes ran on the tool's machine, and count in its CPU.
- Tidemark was about commit e931c00 for narrow rows, the backlog and the peak, where the config servers had three members. It was b18abfd for the secondary indexes, de82b63 for the way back and 9aabe04 for the rest. "Before" is commit 45c2524, whose transactions span the shards.
- dsync was commit 0a071d9, with `GOGC=400 --load-level Beast --writer-batch-size 1000 --stream-max-batch-size 1000`,
  pages of 1,000 narrow or 250 wide rows, and partitions of 20 pages.
- The tools took turns, each into a new database. After each copy or backlog the benchmark compared every value with the source.
- A copy runs from the start of the migration until the tool reports it done, which for Tidemark includes about 4 s of checks and preparation. **Ready** adds the sweep of both sides. dsync was not asked to verify.

Runs are in the order made. CPU is the tool's own, in µs a row or change, as the median of the runs.

### Copy

| 8 M rows of 300 B, two runs | Thousand rows/s | Seconds until ready | CPU |
|---|---|---|---|
| Tidemark | 301, 273 | 49, 54 | 7.2 |
| dsync | 163, 178 | | 24 |
| Plain inserts from memory, each batch on one shard, 4 M | 441 | | |

The slowest shard's primary sets the rate. With the tool on a machine whose link to PostgreSQL carried only 90 MB/s, one run gave 202,000 a second and was ready in 80 s.

| 80,000 rows of 15 KB | MB/s | Seconds until ready | CPU |
|---|---|---|---|
| Tidemark | 61, 95, 86 | 33, 24, 25 | 267 |
| Before | 64, 92, 102 | 32, 25, 24 | 146 |
| dsync | 109, 104, 150 | | 122 |
| Plain inserts from memory | 148, 204, 207 | | |

Wide rows are limited by the link of the tool's machine. They gain nothing from transactions on one shard, and cost more CPU than before.

| 1 M rows of 300 B, with three secondary indexes | Thousand rows/s | Seconds until ready | CPU |
|---|---|---|---|
| Tidemark | 128, 116, 117 | 11, 12, 12 | 13 |
| Before | 101, 102, 103 | 15, 15, 15 | 7.3 |
| dsync | 125, 133, 138 | | 24 |

### Backlog

The tool is paused while 2 M single-row updates commit, 30% of them on 10 keys. The time runs until 1,000 rows inserted after them are in MongoDB.

| | Thousand changes/s | CPU |
|---|---|---|
| Tidemark, which also reads each key back | 104, 105 | 22 |
| dsync, one run | 35 | 57 |
| Plain replaces from memory, with no read back | 244 | |

Tidemark reads such a backlog through four temporary slots.

### A unique index

The table has three secondary indexes, and one is unique. It therefore stays whole, and these runs had a single shard of three members with 8 cores each.

| Thousands a second | Copy of 800,000 rows, with the indexes | Backlog of 200,000 | Backlog of 100,000, with two rows swapping values once in 300 |
|---|---|---|---|
| Tidemark | 36, 37, 35 | 54, 54, 56 | 10, 11, 13 |
| The same with no index unique | 37, 34, 36 | 59, 56, 62 | 58, 48, 47 |
| Before | 33, 32, 31 | 16, 15, 14 | 5.3, 4.8, 4.8 |
| dsync | 35, 35, 34 | 33, 33, 27 | |

With one swap in 20,000 changes, Tidemark drained 29,000, 33,000 and 33,000 a second.

### The peak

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

A run of 10 s on the same machines, with an earlier reader, had pauses of 1.3 s and 0.56 s.

### The way back

MongoDB is live. Replay is paused while 1 M `$inc` updates commit, 30% of them on 10 keys, in transactions of 250 across the shards.

| | Thousand changes/s |
|---|---|
| Tidemark | 135, 161, 160 |
| Before | 18, 20, 20 |
| Tidemark, with a table that stays on one shard for its unique index | 67 |
| A plain client that only reads a stream from each shard | 156 to 226 |

One shard's change stream is the limit for a table that stays whole. On one 32-core machine, with one shard of one member, a table with three secondary indexes came back at 51,000, 47,000 and 47,000 a second,
and at 48,000, 57,000 and 53,000 with one of them unique (`--shards 1 --scale 0.2 --schema unique return`).

With the way back running at 40,000 writes a second, a single update of the application's had a p99 of 31, 19 and 23 ms in three stretches of 6 s.
There is no valid figure after `finish` to set beside it.

### The pause on one machine

The longest transfer of the example application at a switch, with 900 tables and a replica set of three.
The goal is 250 ms.

| | ms |
|---|---|
| Cutover | 138, 126, 148, 156, 170 |
| Rollback | 119, 138, 107, 145, 161 |

```sh
go test ./test/realdb -v -run ThroughSwitches/three -switches 5 -other-tables 898
```

### Memory

A transaction that inserts some rows, and then one that updates them all beside a sweep, took the largest worker to 385 MiB at 300,000 rows,
446 MiB at 2 M and 443 MiB at 5 M, where the whole test took 180 s on 32 cores. A worker keeps its heap within 400 MiB. These are single runs of `go test ./test/realdb -v -run HugeTransaction -huge-rows N`.

### What the primary pays

| Primary about 65% busy, default settings | Tidemark's sessions, of one core | The whole machine | Growth of p99: reads, writes | Ready after |
|---|---|---|---|---|
| With a standby, 8 rounds | 2.9% | +1.6% | -10% (-20 to +1), -6% (-16 to +7) | 35 s (28 to 45) |
| With a standby, 3 earlier rounds | 3.0% | +4.3% | +42% (+12 to +102), +45% (+10 to +103) | 39 s (32 to 45) |
| With a standby and the throttle off, 3 rounds | 2.7% | +3.9% | +14% (-5 to +33), +18% (-3 to +46) | 41 s (28 to 49) |
| Alone, 3 rounds | 20% | +11% | +55% (+42 to +67), +49% (+35 to +56) | One of three within 40 s |

These are from `tidemark bench slowdown`, against no migration at all. PostgreSQL 18 and its standby had a 4-core virtual machine each, 2 ms apart,
under 11,000 statements a second from pgbench, a sixth of them writes. The table had 500,000 rows of 300 B. The target, two shards of three members on 12 cores, set the pace.
The hosts were shared, and the control differed from itself by up to 18%, so the runs do not show whether p99 stays within 10% with a standby. Alone, it did not, though those runs began with the brake off.

A lone primary pays about 6 s of a core for each million such rows that are copied and proved, and 8% of a core for each 1,000 commits a second.
The start costs it about 0.4 s of a core, with or without a standby. While PostgreSQL is live, the fence adds this to a statement on one row (`BenchmarkGuards`):

| | Read | Write |
|---|---|---|
| Prepared | Nothing | 1.5 µs |
| Planned each time | 2.1 µs | 3.4 µs |

Those leave out the row trigger that stops subscriptions, for which the server fetches each updated or deleted row once more. Updates of 100 rows [run about a quarter slower](what-the-fixes-cost.md).

## The built-in engines on one machine

### With the throttle off

This section is of commit `32c491c`, unless a section names another, against `baseline`, which is commit `ff6c3e6`. Each cluster has 8 workers, 4 storage nodes and 4 target shards, and
shares one 32-core AMD EPYC virtual machine, and one disk that writes 1.6 GB/s, with its load generator. The machine ran nothing else unless a
table says so, but its host was shared. The throttle is off, and `baseline` has none.
Benchmarks says how each figure is measured. Every run is listed, in order.
The traffic of those two commits has no transfers between accounts: add `--transfer-fraction 0` to repeat it. Transfers have their own figures.

### Goals

| Goal | Result | Met |
|---|---|---|
| Serve 80,000 writes and 400,000 reads a second | p99 of 7 to 17 ms; 50 to 496 ms during a copy capped at 200 MB/s | With one replica |
| Start to verified cutover in a third of `baseline`'s time | 47% (medians of 14.9 and 31.6 s); 37% with three replicas | No |
| Copy 3 M narrow rows a second | 1.4 to 1.9 M; 0.9 to 1.0 M with three replicas on the one disk | No |
| Copy wide rows at 80% of the disk's speed | 64%; 68%, counting each copy, with three replicas | No |
| Drain 1 M changes a second with hot keys | 1.12 to 1.23 M forward and 0.83 to 0.88 M in reverse, on 8 shards | Forward |
| Drain 400,000 a second with no repeated key | 1.06 to 1.09 M forward, 0.79 to 0.87 M in reverse | Yes |
| Lag p99 under 100 ms at the peak, during the copy | 42 to 69 ms with the copy capped | If capped |
| Pause under 100 ms at the peak, over 20 switches | 102 to 407 ms at the longest; medians of 53 to 91 ms | No |
| Reverse replay at three times the peak | 0.8 M changes a second, with no other traffic | Yes |

The journal has what stands in the way of [the copy](speed-limits.md) and of [the pause](speed-peak-and-replay.md).

### Start to verified cutover

```sh
S="--workers 8 --source-nodes 4 --target-shards 4"
tidemark bench migrate $S --switches 1 --warmup 1s --hold 200ms --max-slowdown off FLAGS
```

The two versions ran in turn. Traffic is 10,000 writes and 50,000 reads a second, and for wide rows `--writes 500 --reads 2500`.
CPU is that of the storage nodes, the target and the workers, traffic included.

| Flags | Figure | `baseline` | `32c491c` |
|---|---|---|---|
| `--rows 20000000` | To cutover, s | 57.7 / 31.6 / 31.2 | 13.6 / 17.9 / 14.9 |
| | Copy, thousand rows/s | 503 / 998 / 1,029 | 1,930 / 1,394 / 1,908 |
| | CPU, µs a row | 54.0 / 33.9 / 34.0 | 12.6 / 14.3 / 13.9 |
| | Lag p99 in the copy, ms | 307 / 108 / 73 | 145 / 455 / 87 |
| | Reads' p99 until ready, ms | 844 / 207 / 496 | 39 / 39 / 58 |
| | Writes' p99 until ready, ms | 190 / 133 / 89 | 116 / 496 / 75 |
| | Pause, ms | 53 / 51 / 41 | 15 / 14 / 21 |
| | A worker's peak memory, MiB | 491 / 525 / 521 | 356 / 365 / 356 |
| | A shard's, MiB | 2,432 / 2,402 / 2,486 | 720 / 720 / 713 |
| `--width wide --rows 400000` | To cutover, s | 19.0 / 16.9 / 16.7 | 6.7 / 7.2 / 8.2 |
| | Copy, MB/s | 435 / 460 / 474 | 1,074 / 1,018 / 887 |
| | Lag p99 in the copy, ms | 52 / 51 / 60 | 87 / 67 / 108 |
| | Reads' p99 until ready, ms | 52 / 27 / 28 | 22 / 21 / 22 |
| `--rows 6000000 --replicas 3` | To cutover, s | 23.5 / 20.5 / 23.7 | 8.0 / 8.8 / 8.6 |
| | Copy, thousand rows/s | 368 / 382 / 336 | 960 / 860 / 899 |
| | Lag p99 in the copy, ms | 231 / 266 / 291 | 182 / 158 / 186 |
| | Reads' p99 until ready, ms | 154 / 315 / 324 | 53 / 56 / 48 |
| `--width wide --rows 100000 --replicas 3` | To cutover, s | 10.9 / 11.8 / 13.2 | 4.8 / 5.0 / 4.7 |
| | Copy, MB/s | 170 / 152 / 136 | 356 / 361 / 368 |
| | Lag p99 in the copy, ms | 128 / 203 / 199 | 133 / 124 / 141 |
| | Reads' p99 until ready, ms | 29 / 30 / 33 | 29 / 28 / 39 |

At `b7974ab` the first of those took 14.8 / 13.9 / 11.7 s on another VM of the same kind. The goal of a fifth of `baseline`'s time is not met.

Both were built without cgo, as releases are. `dd bs=4M conv=fsync` wrote 1.6 to 1.7 GB/s between the runs. The first run of `baseline` was also the virtual machine's first, which is always slower.

### At the peak

Twenty-odd processes share the machine, so each is held to 8 threads.

```sh
GOMAXPROCS=8 tidemark bench migrate $S --gateways 2 --rows 3000000 --writes 80000 --reads 400000 \
  --warmup 1500ms --hold 300ms --max-slowdown off --max-rate 200MB --switches 20
```

The second and third columns have `--switches 1`. Every run passed its last check of both sides. Until ready, the third of the first column served 96.5% of the reads, and the others over 99.7% of both rates.

| | 100 hot keys | `--hot-keys 1` | `--hot-period 1s` |
|---|---|---|---|
| Copy, thousand rows/s | 522 / 527 / 498 | 502 / 512 / 529 | 504 / 510 / 506 |
| Lag in the copy: p50, ms | 25 / 22 / 26 | 23 / 22 / 22 | 23 / 24 / 25 |
| p99, ms | 53 / 45 / 42 | 57 / 65 / 52 | 48 / 69 / 63 |
| Writes' p99 until ready, ms | 124 / 69 / 133 | 52 / 51 / 89 | 73 / 53 / 73 |
| Reads' p99 until ready, ms | 248 / 137 / 496 | 50 / 57 / 207 | 103 / 87 / 108 |
| Pause at the cutover, ms | 57 / 52 / 294 | 43 / 47 / 59 | 51 / 55 / 68 |

The reads' tail during such a copy has grown since: three runs of `b7974ab` had a p99 of 1,390 / 211 / 348 ms.

Before `start`, p99 is 11 to 17 ms for writes and 7 to 12 ms for reads. The traffic alone takes over half of the machine, so an uncapped copy overloads it.

### The pause

These are the three runs of the first column. A pause is the longest wait of any write in the 2 to 3 s around a switch, whatever its cause.

| Run | Pauses, ms | Fences shut: median, longest, ms | Reverse lag: p50, p99, ms |
|---|---|---|---|
| 1 | 57 44 78 66 69 69 68 56 47 61 47 71 59 **106** 74 75 50 53 76 75 | 25, 40 | 25, 42 |
| 2 | 52 54 51 67 56 **102** 64 47 46 48 45 52 54 64 45 49 61 73 38 82 | 25, 34 | 24, 41 |
| 3 | 294 **407** 348 103 86 75 65 127 89 102 84 84 68 135 72 80 72 94 93 120 | 43, 71 | 26, 60 |

The peak has not been run on three replicas. One replica already keeps the machine three-quarters busy around the switches.
One run of `91e8209` with `--replicas 3` had a quarter of the peak, 2 shards, 2 storage groups and 500,000 rows, on 18 cores of a shared machine. Its 20 pauses were
43 to 131 ms, with a median of 73. Lag in its copy, capped at 50 MB/s, had a p50 of 22 ms and a p99 of 236 ms.

### Backlog

```sh
tidemark bench backlog --workers 8 --source-nodes 8 --target-shards 8 --gateways 2 FLAGS
```

| Flags | Forward, thousand changes/s | Reverse |
|---|---|---|
| `--rows 2000000 --changes 2000000` (30% on hot keys) | 1,225 / 1,123 / 1,141 | 884 / 827 / 864 |
| `--rows 1000000 --changes 700000 --no-repeat` | 1,087 / 1,077 / 1,057 | 828 / 786 / 865 |

Each shard applies in one goroutine. At `91e8209`, with 4 shards and 4 storage nodes, one run of the first row drained 875,000 and 873,000 a second.
With `--replicas 3`, 4 of each and `--rows 500000 --changes 600000`, on 18 cores of a shared machine, it was 466 / 444 / 418 thousand forward and 518 / 359 / 327 in reverse.

### Other shapes

One run each of `cc15c7f`, with the command and traffic of [the first section](#start-to-verified-cutover), on 18 cores of a shared machine (load average 27 to 105).

| Case | To cutover, s | Copy | Largest worker, MiB |
|---|---|---|---|
| 900 tiny tables (`--rows 9000`) | 1.1 | 0.8 s | 135 |
| 900 tables (`--rows 800000`) | 2.3 | 0.50 M rows/s | 237 |
| Ten times that (`--rows 8000000`) | 7.3 | 1.65 M rows/s | 346 |
| One table (`--rows 8000000 --tables 1`) | 6.3 | 1.90 M rows/s | 269 |
| The same with sparse UUID keys | 7.8 | 1.72 M rows/s | 249 |
| 1 MB rows (`--width huge --rows 2000 --tables 4 --writes 10 --reads 50 --hot-keys 4`) | 3.2 | 857 MB/s | 366 |

Ten times the rows take 3.1 times as long. A worker's memory levels off, as the first table shows.
For the UUID run, the first of `tableKinds` in `internal/tool/ledger` was changed to `seed.UUIDKey`. Those keys have random gaps and 88 random bits.
Keys spread over the whole key space have not been timed.

These are of commit `ce1d7e5`, on a machine at a load average near 60:

| Case | Result |
|---|---|
| `status`, with 900 tables | 47 / 50 / 56 ms |
| `verify --full`, 1 M rows | 0.73 s |
| `repair` of 3 keys, and of 200 | 0.47 s, 0.99 s |

## The throttle

All runs had shared hosts, and the traffic was open loop. Cells with two figures are reads / writes.

### Built-in engines on 35 machines

Three replicas of the primary (4 cores each), of 4 storage groups and of 3 shards (2 cores each), with 4 workers, 3 gateways and 3 control nodes. The target was the limit.
These runs are from before readers sent their files. Each is `tidemark bench migrate $CLUSTER --rows 10000000 --writes 6000 --reads 30000 --transfer-fraction 0 --switches 1`, and the versions took turns.

| | To a verified cutover, s | p99 before `start` and until ready, ms |
|---|---|---|
| **Default settings** | **49** | 44 to 42 / 50 to 47 |
| The same, with sums in every first sweep | 59; 63 | 73 to 81 / 62 to 59; 33 to 34 / 34 to 37 |
| v0.2.0, throttle off | 66; 48 | 65 to 59 / 67 to 65; 35 to 42 / 38 to 47 |
| v0.2.0, default settings | 96 | 48 to 45 / 49 to 48 |

With no migration, p99 on these machines moved by 40% between stretches. So these runs show no harm, and cannot show that it is under 10%.

### Built-in engines on one machine

`scripts/slowdown` gave the source 4 cores of a 32-core AMD EPYC VM, under 10,000 writes and 50,000 reads a second, which kept them about 85% busy. Wide rows had 500 and 2,500.
Each cell lists three runs, of three rounds or of two. One run's growth is good to about 25 points, and the host was busy during the first.

| | Start to ready, s | Growth of p99, % |
|---|---|---|
| **1.5 M narrow rows** | **7.3 to 13.5, median 10.5** | **47 / 52; 11 / 20; 24 / 24** |
| Their control | | 2 / 5; -20 / -27; 16 / 27 |
| The same rows with `max_slowdown: 1000%`, which never brakes | 7.3 to 11.1, median 8.4 | 49 / 49; 11 / 31; 24 / 23 |
| The same on v0.2.0 with the throttle off, one run | 2.5 to 2.7 | 613 / 459 |
| 60,000 wide rows | 6.6 to 11.9 in four rounds, and over 15 in two | 51 / 58; 25 / 51; 40 / 56 |

A migration of another cluster, on other cores of the same machine, raised the reads' p99 by 26% in the mean of six runs. So one machine cannot show much less than that.
The first second of a migration of 900 tables has about +30%.

With three replicas of everything on the same 32 cores and one disk, and before any node stood aside, default settings took half the time of v0.2.0's and disturbed production more. The two ran in turn:

```sh
tidemark bench migrate --workers 4 --source-nodes 2 --target-shards 3 --replicas 3 --rows 3000000 --seed 71 \
  --writes 6000 --reads 30000 --transfer-fraction 0 --switches 1 --hold 200ms
```

| | To a verified cutover, s | Growth of p99, % |
|---|---|---|
| **Default settings** | **42; 33; 36** | **28 / 75; 48 / 84; 37 / 100** |
| v0.2.0, default settings | 75; 73; 73 | 0 / 23; 10 / 43; 8 / 38 |

With one replica of everything on those cores, default settings take up to twice as long as no throttle. The two ran in turn, and the host often withheld several cores, which [raises p99 by itself](what-a-slow-request-waits-for.md).

```sh
tidemark bench migrate --workers 8 --source-nodes 4 --target-shards 4 --rows 20000000 --transfer-fraction 0 --switches 1
```

| | To a verified cutover, s | p99 before `start` and in the copy, ms | Cores withheld in the copy |
|---|---|---|---|
| **Default settings** | **34; 27** | 10 to 24 / 32 to 53; 7 to 16 / 23 to 36 | 5.7; 4.0 |
| Throttle off | 36; 14 | 116 to 520 / 133 to 381; 6 to 59 / 11 to 60 | 9.7; 0.1 |

In the two default runs the sweep had a p99 of 145 / 283 and 16 / 37 ms, with 9.3 and 3.9 cores withheld.

## On 25 and 1,000 machines

These runs had one replica, **the throttle off** and no transfers between accounts, on builds shortly before v0.2.0. Each copies, proves, cuts over, rolls back, plants drift, and then checks every acknowledged write on both sides. None found a violation.

| Rows of 300 B | 25 machines | 1,000 machines |
|---|---|---|
| Storage nodes, shards, workers, gateways | 8, 7, 6, 2 | 342, 341, 256, 59 |
| Rows | 77.5 M | **3.1 billion** |
| Writes and reads a second | 2,000; 10,000 | 80,000; 400,000 |
| Copy, s | 55 | 157 |
| Start to verified cutover, s | 75 | **220** |
| Verified rows a second for each machine | 41,500 | 14,100 |
| Lag p99 in the copy, s | 0.68 | 1.26 |
| Reads' p99 before `start`, and until ready, s | 0.01, 0.03 | 0.15, 0.25 |
| Pause of the cutover and of the rollback, s | 0.06, 0.30 | 0.32, 0.44 |
| Planted drift named after, s | 0.07 | 0.37 |
| Control node busy | 3% | 20% to 23% |
| Acknowledged writes | 0.23 M | 22.4 M |

| Rows of 15 KB, under 2 writes and 10 reads a second for each machine | 25 machines | 1,000 machines |
|---|---|---|
| Storage nodes, shards, workers | 6, 7, 8 | 257, 341, 341 |
| Data | 13.5 GB | 720 GB |
| Copy, s | 21 | 112 |
| Start to verified cutover, s | 23 | 163 |
| Copied and verified, GB/s | 0.58 | 4.4 |

Among 1,000 machines each did a third as much as among 25. The network is a tunnel that runs on the machines' own cores, and its bare rate fell to 44%, with 53 senders.
Lag reached 14 s in the sweep, and the proof was 28 s old after the cutover. [The causes](a-thousand-machines.md) have been mended, but not tried again at that size.

On 250 machines, killing 6 of the 63 workers in mid-copy cost 0.3% of the time. On 100 with three replicas, the control leader, the primary and a shard's leader were each killed
in a cutover and in a rollback, and no write waited over 1.6 s.

### Repeating a run

Storage nodes, shards and workers have 1 core and 4 GiB, but on 1,000 machines the last storage node has 4 cores.
Gateways have 4 cores, which they share with a load generator, and the primary and the control node 8.
Every node has `GODEBUG=schedtrace=2000000000`, and storage nodes `--cache-bytes 134217728`.
Each gateway's machine runs one share of the traffic:

```sh
tidemark bench migrate $CLUSTER --rows 3100000000 --shares 118 --share 0 --writes 1356 --reads 6780 --switches 2 --hold 8s --drift --max-slowdown off --transfer-fraction 0
tidemark load          $CLUSTER --rows 3100000000 --shares 118 --share N --writes 1356 --reads 6780 --after-switches 2 --duration 18s --transfer-fraction 0
```

Latencies and pauses are those of share 0. A share that ends while the planted drift stands reports it, and exits 1.

### Sizing

Divide the rows by the seconds that you have, and take the first size that reaches that rate. The times are projections from [the slowest run](a-thousand-machines.md) at each size.

| Machines | Verified rows a second | 100 M rows | 1 billion | 3.1 billion | Writes a second, as run |
|---|---|---|---|---|---|
| 25 | 0.42 M | 4 min | 40 min | 2.1 h | 2,000 |
| 100 | 1.8 M | 1 min | 10 min | 30 min | 8,000 |
| 250 | 3.5 M | | 5 min | 15 min | 20,000 |
| 1,000 | 14 M | | | 4 min | 80,000 |

| For | Allow |
|---|---|
| Wide rows | 4.4 to 9 MB/s for each machine. 48 TB on 1,000 machines is a projected 3 hours, if their disks hold it |
| The default throttle | Many times as long on a source with nothing to spare |
| Three replicas | Three machines for each storage group and each shard |
| Storage nodes, shards and workers | Cores as 4 to 4 to 3 for narrow rows, and 3 to 4 to 4 for wide ones |
| Gateways | One core for each 2,000 reads and writes a second, with hundreds of nodes behind them |
| The primary | 8 cores at 80,000 writes a second, which kept it 58% busy. It took in 23 MB/s and sent 77 |
| Control nodes | 2 cores for 25 machines, and 8 from 250 |
| Damage that no log shows | The scrub's nodes and budget |

**With one primary,** as in PostgreSQL, the databases set the pace, and more workers do not add to it. At the rates measured
on eight shards, copying 1 billion narrow rows takes about 100 minutes, and each TB of wide rows about 3 hours; the sweep comes after that.
Standbys can take the reads of the copy. The one log carries 80,000 writes a second, and has to be kept for as long as replay is behind.

## The gateway

`GOGC=400 go test -run '^$' -bench . ./internal/role/gateway` runs a client and a gateway in one process, over a side that only waits 200 µs. Rows have 300 bytes. These figures are from a shared 32-core AMD EPYC under heavy other load.

| Load | Transactions/s | CPU for each, client and gateway together |
|---|---|---|
| Go client, one connection, one write for five reads | 500,000 | 7 µs |
| Go client, reads, open loop (p50 0.75 ms, p99 3 to 5 ms) | 200,000 | 11 µs |
| HTTP/JSON, reads, 256 connections | 62,000 | 160 µs |

`go test -run '^$' -bench 'HTTP|LargestTransaction' ./test/e2e` times a default local cluster during a migration. These are one run each, on 18 cores of a shared machine.

| Load | Source live | Target live |
|---|---|---|
| HTTP/JSON, one write for five reads, 288 connections to one gateway | 43,000/s, p99 19 ms | 44,000/s, p99 21 ms |
| The largest transaction, 1,000 rows of 32 KB: time to its answer | 0.9 s | 1.1 s |
| The longest that a small write to the same log waited meanwhile | 0.42 s | 0.54 s |

Of 200,000 deposits offered in about 2 s, the slowest refusal took 7 ms on PostgreSQL and 6 ms on MongoDB (`TestGatewayRefusesAnOverloadAtOnce`, one run on 32 idle cores).

# Figures of the built-in engines on one machine, up to v0.6.0

These runs had the throttle off. [The throttle's page](figures-of-the-throttle.md) has those with default settings.

The build is commit `32c491c`, unless a section names another. The journal [compares it with earlier ones](figures-against-earlier-builds.md). Each cluster has 8 workers, 4 storage nodes and 4 target shards, and
shares one 32-core AMD EPYC virtual machine, and one disk that writes 1.6 GB/s, with its load generator. The machine ran nothing else unless a
table says so, but its host was shared.
[Benchmarks](../internal/tool/bench/doc.go) has the method. Runs are in order.
The traffic has no transfers between accounts: add `--transfer-fraction 0` to repeat it. [Transfers](figures-of-the-built-in-engines.md#speed-of-transfers) have their own figures.

## Start to verified cutover

```sh
S="--workers 8 --source-nodes 4 --target-shards 4"
tidemark bench migrate $S --switches 1 --warmup 1s --hold 200ms --max-slowdown off FLAGS
```

Traffic is 10,000 writes and 50,000 reads a second, and for wide rows `--writes 500 --reads 2500`.
CPU is that of the storage nodes, the target and the workers, traffic included.

| Flags | Figure | Three runs |
|---|---|---|
| `--rows 20000000` | To cutover, s | 13.6 / 17.9 / 14.9 |
| | Copy, thousand rows/s | 1,930 / 1,394 / 1,908 |
| | CPU, µs a row | 12.6 / 14.3 / 13.9 |
| | Lag p99 in the copy, ms | 145 / 455 / 87 |
| | Reads' p99 until ready, ms | 39 / 39 / 58 |
| | Writes' p99 until ready, ms | 116 / 496 / 75 |
| | Pause, ms | 15 / 14 / 21 |
| | A worker's peak memory, MiB | 356 / 365 / 356 |
| | A shard's, MiB | 720 / 720 / 713 |
| `--width wide --rows 400000` | To cutover, s | 6.7 / 7.2 / 8.2 |
| | Copy, MB/s | 1,074 / 1,018 / 887 |
| | Lag p99 in the copy, ms | 87 / 67 / 108 |
| | Reads' p99 until ready, ms | 22 / 21 / 22 |
| `--rows 6000000 --replicas 3` | To cutover, s | 8.0 / 8.8 / 8.6 |
| | Copy, thousand rows/s | 960 / 860 / 899 |
| | Lag p99 in the copy, ms | 182 / 158 / 186 |
| | Reads' p99 until ready, ms | 53 / 56 / 48 |
| `--width wide --rows 100000 --replicas 3` | To cutover, s | 4.8 / 5.0 / 4.7 |
| | Copy, MB/s | 356 / 361 / 368 |
| | Lag p99 in the copy, ms | 133 / 124 / 141 |
| | Reads' p99 until ready, ms | 29 / 28 / 39 |

The build had no cgo, as releases have none. The journal has what limits [the copy](speed-limits.md) and [the pause](speed-peak-and-replay.md).

## At the peak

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

At `b7974ab` the reads' p99 was 1,390 / 211 / 348 ms.

Before `start`, p99 is 11 to 17 ms for writes and 7 to 12 ms for reads. The traffic alone takes over half of the machine, so an uncapped copy overloads it.

## The pause

These are the three runs of the first column. A pause is the longest wait of any write in the 2 to 3 s around a switch, whatever its cause.

| Run | 20 pauses: median, longest, ms | Fences shut: median, longest, ms | Reverse lag: p50, p99, ms |
|---|---|---|---|
| 1 | 67, 106 | 25, 40 | 25, 42 |
| 2 | 53, 102 | 25, 34 | 24, 41 |
| 3 | 91, 407 | 43, 71 | 26, 60 |

The peak has not been run on three replicas. One replica already keeps the machine three-quarters busy around the switches.
One run of `91e8209` with `--replicas 3` had a quarter of the peak, 2 shards, 2 storage groups and 500,000 rows, on 18 cores of a shared machine. Its 20 pauses were
43 to 131 ms, with a median of 73. Lag in its copy, capped at 50 MB/s, had a p50 of 22 ms and a p99 of 236 ms.

## Backlog

```sh
tidemark bench backlog --workers 8 --source-nodes 8 --target-shards 8 --gateways 2 FLAGS
```

| Flags | Forward, thousand changes/s | Reverse |
|---|---|---|
| `--rows 2000000 --changes 2000000` (30% on hot keys) | 1,225 / 1,123 / 1,141 | 884 / 827 / 864 |
| `--rows 1000000 --changes 700000 --no-repeat` | 1,087 / 1,077 / 1,057 | 828 / 786 / 865 |

Each shard applies in one goroutine.
With `--replicas 3`, 4 of each and `--rows 500000 --changes 600000`, on 18 cores of a shared machine, it was 466 / 444 / 418 thousand forward and 518 / 359 / 327 in reverse.

[The gateway's page](figures-of-the-built-in-engines.md#the-gateway) has the HTTP interface. Other shapes of data were last timed on [earlier builds](figures-against-earlier-builds.md#other-shapes).

## Speed of transfers

Six shards of three replicas ran on six virtual machines of 8 cores, one leader to each, with round trips of 2 ms or more. Four gateways and four generators had machines of their own, and the way back was running.
After a cutover by `tidemark bench migrate`, each generator ran this, with which 30% of write transactions span shards:

```sh
tidemark load $CLUSTER --rows 3000000 --shares 17 --share N --writes 20000 --reads 100000 --hot-keys 25 --transfer-fraction 0.36 --warmup 2s --duration 10s
```

| p99 in ms, of each run | Transfers | Other writes | Reads |
|---|---|---|---|
| 80,000 writes and 400,000 reads a second | 174 / 186 / 360 / 1,053 | 116 / 124 / 193 / 639 | 81 / 85 / 139 / 533 |
| The same with no transfers | | 75 / 59 | 76 / 56 |

Every run served that rate, and found no wrong answer. The store took 26 cores and the gateways 9. Other tenants took up to a core of some machines, and the slowest shard sets the pace of all transfers.
The slowest run probably met a shard that was giving up its files of copied documents, which now [yields to traffic](transfers-in-one-round.md#measurements).

One 32-core AMD EPYC virtual machine ran a whole cluster of three replicas, and the load. Each cell has three runs.

```sh
GOMAXPROCS=8 tidemark bench migrate --replicas 3 --source-nodes 1 --target-shards 4 --gateways 2 --rows 300000 --tables 100 \
  --warmup 300ms --max-slowdown off --switches 1 --hold 1s --settled 5s --transfer-fraction 0.4 --writes 30000 --reads 100000
```

| p99 in ms | Transfers | Other writes | Reads |
|---|---|---|---|
| 30,000 writes and 100,000 reads a second | 56 / 59 / 51 | 38 / 45 / 36 | 28 / 33 / 26 |
| The same with no transfers | | 18 / 17 / 19 | 17 / 13 / 16 |
| 12,500 transfers a second on one account (`--transfer-fraction 1 --hot-keys 1 --hot-fraction 1 --writes 15000 --reads 1000`) | 22 / 20 / 19 | | |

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

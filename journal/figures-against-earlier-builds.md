# Figures against earlier builds

The manual keeps the latest figure of each kind. These are the comparisons with earlier builds, and the goals of that time. Their machines and commands are on the pages that the headings name.

## The built-in engines with default settings

```sh
tidemark bench migrate --rows 20000000 --workers 8 --source-nodes 4 --target-shards 4 \
  --transfer-fraction 0 --switches 1 --warmup 2s --hold 200ms
```

Each pair of builds took turns on a VM of its own, with 32 AMD EPYC cores and nothing else running. All were built without cgo. `baseline`, which is `ff6c3e6`, has no throttle and no `--transfer-fraction`.

| | v0.6.0 | `547a3e26` | `baseline` | `547a3e26` |
|---|---|---|---|---|
| **To a verified cutover, s** | Over 90 | **31.6 / 22.9 / 22.5** | 48.7 / 30.8 / 35.2 | **31.9 / 34.0 / 20.9** |
| The copy, s | Unfinished | 23.3 / 13.6 / 14.3 | 33.3 / 19.2 / 23.6 | 22.9 / 24.8 / 12.7 |
| Reads' p99 before `start`, ms | | 7.2 / 8.0 / 7.2 | 28 / 12 / 11 | 7.1 / 8.3 / 7.1 |
| Reads' p99 until ready | | 12 / 12 / 11 | 762 / 430 / 207 | 11 / 12 / 11 |
| Writes' p99 before `start` | | 9.3 / 9.9 / 9.3 | 85 / 14 / 13 | 8.8 / 11 / 8.8 |
| Writes' p99 until ready | | 95 / 47 / 97 | 195 / 150 / 182 | 126 / 99 / 47 |
| Lag p99 in the copy, ms | | 199 / 162 / 215 | 207 / 128 / 162 | 260 / 266 / 162 |
| Pause, ms | | 28 / 23 / 32 | 45 / 48 / 42 | 27 / 27 / 24 |
| Seconds that the cores waited for the host's | 4 / 3 / 6 | 2 / 7 / 1 | 35 / 6 / 9 | 3 / 28 / 0 |

`--timeout 100s` ended the runs of v0.6.0, which had copied 36%, 47% and 52% at their last reports. They gave no delays and compared no values. No other run had a violation.

**No gain in time over `baseline` is shown**, since the ranges overlap. Reads suffer far less than they did there, but writes' p99 grows five to fourteen times, against a goal of 10%.
The copy took either 13 to 14 s or 23 to 25 s. In the slow runs the typical write took 35 to 40 ms, and in the others about 10. We have not found why.

## [The built-in engines](figures-of-the-built-in-engines.md)

"Now" is commit `32c491c`. `baseline` is `ff6c3e6`, which has no throttle. The two ran in turn.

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

| Flags | Figure | `baseline` | Now |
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

At `91e8209`, with 4 shards and 4 storage nodes, one run of the backlog with hot keys drained 875,000 and 873,000 a second.

Every pause of the three runs at the peak:

| Run | Pauses, ms | Fences shut: median, longest, ms | Reverse lag: p50, p99, ms |
|---|---|---|---|
| 1 | 57 44 78 66 69 69 68 56 47 61 47 71 59 **106** 74 75 50 53 76 75 | 25, 40 | 25, 42 |
| 2 | 52 54 51 67 56 **102** 64 47 46 48 45 52 54 64 45 49 61 73 38 82 | 25, 34 | 24, 41 |
| 3 | 294 **407** 348 103 86 75 65 127 89 102 84 84 68 135 72 80 72 94 93 120 | 43, 71 | 26, 60 |

## [PostgreSQL to MongoDB](figures-postgresql-to-mongodb.md)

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
| From 4 shards to 16 | | 1.7 times the copy, 2.2 times the backlog | 3 times: missed |

Each figure is the median of its runs. "Before" is commit 45c2524, whose transactions span the shards.

| 80,000 rows of 15 KB | MB/s | Seconds until ready | CPU |
|---|---|---|---|
| Tidemark | 61, 95, 86 | 33, 24, 25 | 267 |
| Before | 64, 92, 102 | 32, 25, 24 | 146 |

| 1 M rows of 300 B, with three secondary indexes | Thousand rows/s | Seconds until ready | CPU |
|---|---|---|---|
| Tidemark | 128, 116, 117 | 11, 12, 12 | 13 |
| Before | 101, 102, 103 | 15, 15, 15 | 7.3 |

| Thousands a second | Copy of 800,000 rows, with the indexes | Backlog of 200,000 | Backlog of 100,000, with two rows swapping values once in 300 |
|---|---|---|---|
| Tidemark | 36, 37, 35 | 54, 54, 56 | 10, 11, 13 |
| Before | 33, 32, 31 | 16, 15, 14 | 5.3, 4.8, 4.8 |

| | Thousand changes/s |
|---|---|
| Tidemark | 135, 161, 160 |
| Before | 18, 20, 20 |

## [The throttle](figures-of-the-throttle.md)

On 35 machines, on one, and on one with three replicas:

| | To a verified cutover, s | p99 before `start` and until ready, ms |
|---|---|---|
| **Default settings** | **49** | 44 to 42 / 50 to 47 |
| The same, with [sums](../internal/core/verify/doc.go) in every first sweep | 59; 63 | 73 to 81 / 62 to 59; 33 to 34 / 34 to 37 |
| v0.2.0, throttle off | 66; 48 | 65 to 59 / 67 to 65; 35 to 42 / 38 to 47 |
| v0.2.0, default settings | 96 | 48 to 45 / 49 to 48 |

| | Start to ready, s | Growth of p99, % |
|---|---|---|
| **1.5 M narrow rows** | **7.3 to 13.5, median 10.5** | **47 / 52; 11 / 20; 24 / 24** |
| The same on v0.2.0 with the throttle off, one run | 2.5 to 2.7 | 613 / 459 |

| | To a verified cutover, s | Growth of p99, % |
|---|---|---|
| **Default settings** | **42; 33; 36** | **28 / 75; 48 / 84; 37 / 100** |
| v0.2.0, default settings | 75; 73; 73 | 0 / 23; 10 / 43; 8 / 38 |

## [On 129 machines](figures-on-many-machines.md)

| Rows of 300 B | 129 machines | 129, v0.2.0, with no transfers |
|---|---|---|
| Storage groups, shards, workers, gateways | 17, 17, 16, 4 | The same |
| Rows | 17 M | 17 M |
| Writes and reads a second | 5,100; 25,500 | The same |
| Copy, s | 48 | 39 |
| Start to verified cutover, s | **65** | 68 |
| Lag p99 in the copy, s | 0.30 | 0.36 |
| Reads' p99 before `start`, and until ready, ms | 47, 44 | 33, 45 |
| Writes' p99, likewise | 37, 57 | 31, 50 |
| Longest wait of a write at the cutover and at the rollback, s | 0.82, 1.08 | 0.15, 0.28 |

## Other shapes

One run each of `cc15c7f`, with the command and traffic of [the built-in engines' page](figures-of-the-built-in-engines.md#start-to-verified-cutover), on 18 cores of a shared machine (load average 27 to 105).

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

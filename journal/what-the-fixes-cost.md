# What the fixes for correctness cost in speed

v0.3.0 and 87d4310 took turns on an otherwise idle machine of 32 cores, three times each. Every run is below, in order. The servers ran on the same machine, and MongoDB was one member.
The runs are seconds long, so only a difference that holds in all three pairs is one. The fixes were timed together, and a cause in the last column is from reading.

| | v0.3.0 | With the fixes | Median | Likely cause |
|---|---|---|---|---|
| Gateway on MongoDB, `add`, a second | 671, 774, 754 | 569, 586, 617 | **22% fewer** | [The key locks](gateway-write-skew-on-mongodb.md) |
| The same with a `get` of one common row | 711, 728, 762 | 441, 481, 463 | **36% fewer** | Those, and [one group at a time](payments-starved-over-a-shared-read.md) |
| Gateway on PostgreSQL, `add`, a second | 1,208, 1,383, 1,338 | 1,305, 1,325, 1,248 | No difference | |
| Backlog from MongoDB, thousand changes a second | 65, 70, 57 | 55, 55, 51 | **15% fewer** | [The bookmark](a-restored-live-mongodb.md) |
| Backlog to MongoDB, thousand changes a second | 94, 97, 108 | 116, 95, 113 | No difference | |
| Copy of 640,000 rows to MongoDB, thousand a second | 288, 293, 271 | 241, 271, 266 | **8% fewer** | Not known |
| Copy of 160,000 rows | 122, 125, 109 | 108, 107, 104 | **13% fewer** | Both take about 0.2 s longer |
| Pause of a cutover to MongoDB, ms | 88, 76, 83 | 84, 100, 81 | No difference | |
| Pause of a rollback, ms | 49, 48, 45 | 55, 57, 52 | **7 ms longer** | Settling, and shutting the collection |
| Built-in: start to cutover, s | 3.85, 2.44, 2.49 | 2.09, 2.06, 2.09 | No slower | |
| Built-in: a write's p50, ms | 6.6, 5.6, 5.4 | 6.5, 5.7, 6.0 | No difference | |
| Built-in: longest pause, ms | 26, 42, 50 | 32, 38, 55 | No difference | |

The gateway had six clients, each with a row of its own and one call at a time, for 4 s. The other commands were:

```sh
realdb --rounds 1 --scale 0.08 backlog return
tidemark bench migrate --rows 2000000 --tables 50 --writes 20000 --reads 50000 --warmup 2s --switches 2 --max-slowdown off
```

## With the later fixes

v0.3.0 and 872e6f5 took turns in the same way, on a machine whose host was busy in v0.3.0's second run and in the other's third. Those runs are the worst of each.
The table had 300,000 rows. The sharded cluster had two shards of one member. Times and rates are for six clients, as above.

| | v0.3.0 | With the fixes | Median | Likely cause |
|---|---|---|---|---|
| A plain driver on PostgreSQL, updates of 100 rows a second | 6,112, 3,328, 6,160 | 4,514, 4,896, 3,956 | **26% fewer** | The row trigger that stops subscriptions |
| Gateway on PostgreSQL, `add` | 1,595, 953, 1,502 | 1,386, 1,375, 1,196 | **8% fewer** | That, and [one more statement](exists-for-a-payment-that-no-standby-had.md) |
| The same, `get` | 2,104, 1,180, 2,063 | 1,786, 1,843, 1,816 | **12% fewer** | That statement |
| The same after a rollback | 1,887, 1,744, 1,813 | 1,872, 2,138, 1,699 | No difference | |
| Gateway on MongoDB, `add` | 709, 544, 680 | 566, 540, 512 | **21% fewer** | The key locks |
| The same, two rows | 495, 542, 641 | 512, 514, 465 | 6% fewer | |
| Gateway on two shards, `add` | 252, 202, 143 | 203, 208, 217 | No difference | |
| The same, two rows | 207, 193, 94 | 132, 119, 138 | **32% fewer** | Locks on both shards |
| From `start` to ready, s | 3.8, 5.4, 3.9 | 4.7, 4.7, 4.0 | 0.8 s longer | |
| The same on two shards | 3.8, 4.0, 5.0 | 4.1, 4.0, 4.2 | No difference | |
| Pause of a cutover, ms | 82, 172, 86 | 93, 102, 115 | 16 ms longer | |
| Pause of a rollback | 108, 63, 59 | 65, 54, 70 | No difference | |
| Pause of a cutover to two shards | 162, 197, 298 | 208, 184, 191 | No difference | |
| Pause of a rollback from them | 258, 261, 386 | 369, 396, 374 | **113 ms longer** | Settling, and a barrier on every shard |
| Built-in: a write's p50 in the copy, ms | 9.9, 17.7, 8.6 | 14.5, 9.6, 48.6 | 4.6 ms longer | Not known. The spread is wider than that |
| Built-in: longest pause, ms | 31, 129, 29 | 69, 28, 262 | 38 ms longer | The same |

## With locks that are documents

v0.3.0 and a662160 took turns in the same way, on an idle machine. The figures are the gateway's transactions a second, from six clients. A payment is one insert with a unique value, and two `add`s.

| | v0.3.0 | With the fixes | Median | Likely cause |
|---|---|---|---|---|
| PostgreSQL, `add` | 1,308, 1,195, 1,175 | 1,224, 1,208, 1,320 | No difference | |
| MongoDB, `add` | 767, 625, 669 | 520, 543, 591 | **19% fewer** | [The locks](a-failover-forgot-the-gateways-locks.md) |
| The same, a payment | 569, 515, 528 | 424, 445, 447 | **16% fewer** | The same |
| The same, 100 `put`s | 244, 235, 240 | 124, 126, 126 | **48% fewer** | An insert and a delete for each lock |
| Two shards, `add` | 231, 246, 237 | 208, 204, 210 | **12% fewer** | The locks |
| The same, a payment | 155, 152, 159 | 114, 113, 125 | **26% fewer** | Those of [unique values](a-unique-value-was-taken-twice.md) too |
| The same, 100 `put`s | 102, 104, 112 | 55, 53, 59 | **47% fewer** | An insert and a delete for each lock |

## With checked snapshots and confirmed misses

v0.3.0 and cde2c08 took turns in the same way. The host was busy in v0.3.0's third run, and somewhat in the other's second and third. The figures are the gateway's transactions a second, from six clients, for 3 s each.

| | v0.3.0 | With the fixes | Median | Likely cause |
|---|---|---|---|---|
| PostgreSQL, one `get` | 1,712, 2,012, 1,586 | 1,784, 1,590, 1,493 | 7% fewer, and not in every pair | |
| The same, of no row | 1,830, 2,247, 1,761 | 1,833, 1,696, 1,585 | 7% fewer, and not in every pair | |
| Two `get`s | 1,715, 2,095, 1,648 | 1,533, 1,369, 1,348 | **20% fewer** | [The check of the snapshot](a-read-that-waited-for-a-rewrite.md) |
| A table of 12 partitions, one `get` | 1,758, 2,141, 1,720 | 1,828, 1,658, 1,617 | 6% fewer, and not in every pair | |
| The same, of no row | 1,742, 2,128, 1,722 | 918, 834, 795 | **52% fewer** | It runs twice |
| The same, two `get`s | 1,611, 1,875, 1,640 | 1,265, 1,171, 1,130 | **29% fewer** | That check reads `pg_locks` |
| MongoDB, `add` | 621, 847, 634 | 563, 537, 520 | **15% fewer** | The locks, as above |
| The document store with three replicas, one `get` | 2,990, 3,150, 1,622 | 3,115, 2,721, 2,958 | No difference | |
| The same, of no row | 3,095, 3,244, 1,799 | 2,339, 2,089, 2,232 | **28% fewer**, but for the busy run | [A peer confirms it](a-refusal-that-the-peers-did-not-share.md) |
| The same, an `insert` | 1,961, 1,841, 809 | 1,596, 1,203, 1,313 | **29% fewer**, but for the busy run | The same |

## With checked identities and stamped terms

v0.3.0 and 6b810e39 took turns in the same way. The script hung in v0.3.0's second run on the document store, and the host was busy in the other's first. The figures are as in the last table.

| | v0.3.0 | With the fixes | Median |
|---|---|---|---|
| PostgreSQL, one `get` | 2,137, 1,655, 1,933 | 1,948, 1,701, 1,676 | 12% fewer, and not in every pair |
| Two `get`s | 2,088, 1,612, 1,900 | 1,476, 1,297, 1,305 | **31% fewer** |
| `add` | 1,549, 1,282, 1,490 | 1,463, 1,317, 1,289 | 12% fewer, and not in every pair |
| A payment | 1,327, 1,185, 1,294 | 1,182, 1,193, 1,192 | 8% fewer, and not in every pair |
| The document store with three replicas, one `get` | 3,321, 2,934, 3,143 | 2,485, 2,902, 3,104 | 8% fewer |
| The same, `add` | 1,998, none, 1,994 | 1,049, 1,935, 1,972 | 3% fewer |
| The same, an `insert` | 1,948, none, 2,005 | 673, 1,631, 1,693 | **17% fewer** |
| The same, a payment | 1,086, none, 1,097 | 482, 950, 974 | **13% fewer** |

## With second looks and confirmed intents

v0.3.0 and 4f0c421 took turns in the same way, on an idle machine.

| | v0.3.0 | With the fixes | Median |
|---|---|---|---|
| PostgreSQL, `add` | 1,432, 1,432, 1,552 | 1,355, 1,327, 1,377 | **5% fewer** |
| The same after a `get` | 1,428, 1,385, 1,483 | 1,281, 1,296, 1,357 | **9% fewer** |
| The same after a `get` of no row | 1,415, 1,394, 1,519 | 989, 962, 1,049 | **30% fewer**, by [the second look](a-writing-transaction-saw-half-a-payment.md) |
| The same after a `delete` of no row | 1,529, 1,425, 1,544 | 1,231, 1,206, 1,313 | **19% fewer** |
| The document store with three replicas, `add` | 2,116, 2,037, 2,124 | 2,020, 2,073, 2,033 | 4% fewer, and not in every pair |
| The same, `put` | 2,091, 2,013, 2,124 | 2,047, 2,114, 2,082 | No difference |
| The same, transfers and `put`s of one of their keys in turn | 1,625, 1,560, 1,647 | 1,618, 1,672, 1,615 | No difference |

## After v0.4.0: checks in the validator, updates as updates, and TLS under the token

v0.4.0 and 6d0710c5 took turns three times, on an idle machine of 32 cores, with the throttle off. These time the fixes together, and none alone.
The real pair was PostgreSQL 18 and a replica set of one member. It had 300 small tables with serial keys, and one of 200,000 rows of 300 B with a second unique column and a check. `verify` passed after each run.

| | v0.4.0 | With the fixes | Median |
|---|---|---|---|
| Built-in engines, 10 M rows from `start` to a verified cutover, s | 10.7, 7.6, 7.3 | 8.3, 8.0, 8.3 | 9% longer, but within the old range. TLS between nodes is the likely cause |
| A plain driver inserts those rows into a live MongoDB, s | 4.7, 5.0, 5.0 | 6.1, 5.6, 5.5 | **12% longer**, most likely by the check in the validator |
| It updates them all, s | 20.6, 21.7, 20.6 | 23.8, 23.2, 25.6 | **16% longer** |
| The way back drains the inserts, s | 1.9, 2.2, 1.9 | 2.1, 2.1, 1.9 | No clear difference |
| It drains the updates of the unique column, s | 3.6, 3.7, 3.6 | 4.0, 3.6, 4.1 | 11% longer, and not in every pair |
| A rollback's pause, which moves 300 sequences, ms | 150, 172, 201 | 221, 226, 260 | **31% longer** |

The gateway's new round trips on PostgreSQL, and a workload that keeps swapping unique values, were not timed.

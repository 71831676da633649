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

A sharded MongoDB was not timed. Its switches gained the most steps.

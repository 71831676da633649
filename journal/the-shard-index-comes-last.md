# A large table's hashed shard index is built after its copy

## Problem

Rows are copied in the order of their keys, so a shard appends to its records and to its `_id` index. The shard key's hashed index takes them at random.
In a profile of a copy of 1.2 M narrow rows to two shards, that index had 1,630 of the 5,430 samples in `insert`, against 930 for `_id`. It was all in the cache.
An earlier measurement, with as many rows for each GB of cache as 48 TB would have, gave 70 to 98 µs a row with the index and 22 to 26 without.

MongoDB needs the index only to move chunks and to delete what a move has left behind. Its manual describes dropping it for an import.

## What it gains, and where it loses

We expected it to pay for any table. It does not, because a shard inserts on all its cores and builds on one.

| One run each, all in the cache | With the index | Without, and then the build |
|---|---|---|
| A plain client, 2 M rows, four shards on 32 unsteady cores | 5.5 to 9.8 s in five settings | 4.3 and 6.3 s, and then 3.3 s |
| Tidemark, 960,000 rows, two shards on five busy cores | 12.9 and 13.4 s | 13.9 and 12.6 s in all |

So at first the index was left out only if each shard got 5 M rows of the table. That was a guess, which [the runs beyond the caches](#beyond-the-caches) have lowered to 1.25 M.
The build reads every document, so a table of rows over 4 KB keeps its index, unless it has others to build in the same pass. The sweep runs beside the build.

## Choices

- **The start decides,** by the sizes that it has measured, and the placement records it. A migration that an earlier release began keeps its indexes, and so does a table that joins later.
- **The index comes back under another name,** `_id_hashed.built`. A drop cannot be refused, so one from a deposed leader must find nothing. A second copy of the table therefore keeps the index, and with it the removal of any orphans.
- **The build is always asked for,** even if `listIndexes` shows it. That command asks only one shard.

The cost is that MongoDB moves no chunk of such a table until it is copied. A shard that is added or drained meanwhile has to wait.

## Beyond the caches

`realdb --shards 2 --cache 256 --schema indexed --scale 0.4 uuid` has 3.2 M narrow rows with UUID keys and three secondary indexes, which is about 1.4 GB. Each server has 256 MiB, and its files are kept out of the kernel's cache.
These are single runs on five busy cores. They reached `ready`, but the benchmark's own comparison was off.

| | Seconds of loads | Until ready | MongoDB's CPU, µs a row | GB read from disk: PostgreSQL, MongoDB |
|---|---|---|---|---|
| bad6edf3 | 422 | 608 | 554 | 46, 16 |
| With the index kept up | 431 | 510 | 533 | 46, 17 |
| **With the index last** | 86 | 163 | 108 | 44, 11 |
| That, reading in the heap's order | Stopped at 84% after 235 | | | |

Three later runs with the new default, and every value compared, were ready in 143, 118 and 125 s. `check` had foretold 136 and 145 s for this data.

So a hashed index of about a fifth of the cache is already too large. With 1 M rows a shard and caches of 4 GiB, on 32 cores, the two ways are level: ready in 16.0, 16.2 and 16.6 s with the index, and 16.5, 15.3 and 16.3 s with it last.
The threshold lies between those two sizes. It does not go by the shards' real caches.

The next limit is the source: random keys cost nearly a page for each row, in the copy and again in the sweep. Two ways round that failed.

- **The heap's order** reads 35 times as fast from a cold disk. But the `_id` index then takes its keys at random, as the hashed one did, and it cannot be built later. The rows would have to be sorted on the workers' disks first.
- **A bitmap scan of each range,** which PostgreSQL prefetches, first seemed 2.5 times as fast. That table was so small that a range touched every eleventh page. At one page in 220, sixteen connections to PostgreSQL 18 read 69,000 and 56,000 rows a second, against 70,000 and 75,000 by the index.
  On 15, with `effective_io_concurrency` at 16, they read 138,000 and 63,000, against 84,000 and 78,000. This disk answers in under 0.1 ms, and a slower one may gain.

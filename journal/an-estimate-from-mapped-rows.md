# `check` estimates from rows that it has mapped

**Problem.** On a real schema `check` foretold 9 s and 119 MB. The migration took 124 s and made 620 MB of documents. We no longer have that schema.
The estimate went by PostgreSQL's files. Those hold large values compressed, a null in one bit and no field names, and it counted no index.

**Choice.** `check` reads the first rows of up to 64 of the largest tables, makes their documents, maps those back, and compresses them in pages as MongoDB does.
That measures the documents' size, their size on disk, the source's time and the workers'. It also measures the round trip to the source and the growth of its log.

It cannot measure MongoDB, because `check` writes nothing. A trial load into a scratch collection was rejected for that reason. So the target's cost is three constants: for a document, an index entry and a byte.
They were fitted to MongoDB's CPU time in a first run of the six shapes below, which makes that table no independent test.

Our first guess was that the three parts overlap, and took the middle of the longest and their sum. With that and guessed constants, every estimate was 1.6 to 2.5 times too short. The estimate now takes the sum.

| One replica set, everything on four busy cores, one run | PostgreSQL, MB | Documents, MB: foretold, found | Disk, MB | Seconds to ready |
|---|---|---|---|---|
| 1.2 M narrow rows | 378 | 352, 352 | 347, 385 | 10.4, 14.9 |
| 700,000 with UUID keys and three indexes | 164 | 171, 171 | 239, 258 | 10.8, 15.9 |
| 30,000 of 15 kB | 493 | 452, 452 | 451, 458 | 2.9, 4.0 |
| 80,000 of `jsonb` that compresses | 81 | 303, 303 | 57, 69 | 4.9, 6.1 |
| 400,000 of 61 columns, mostly null | 24 | 704, 704 | 62, 62 | 6.7, 9.3 |
| 600 tables of 100 rows | 5 | 3, 4 | 29, 27 | 12.2, 11.5 |

On two shards the narrow rows, the `jsonb` and the 600 tables took 24, 11 and 50 s, which was 2.3 to 4 times the estimate. Three more constants were fitted to those runs, and now give 26, 10 and 49 s.
The disk there was 424, 73 and 74 MB, against 347, 57 and 29 foretold: the shard key's index is not counted, nor a small table's files on each further shard.

**What it misses.** It takes the target to have as many cores as the workers have slots, and its indexes to fit its cache. It does not foresee the brake, or a table whose later rows are unlike its first.
The log's rate is that of the second or so in which the check runs.

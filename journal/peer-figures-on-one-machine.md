# The figures from one machine no longer stand for the product

These runs had a replica set of one member and the throttle off. The real target is sharded and replicated, so [the manual](figures-postgresql-to-mongodb.md) now measures that.
They are kept because other entries rest on them, and because only they have the servers' CPU and the other shapes of data.

| Figure, median of three runs | Tidemark | Against | Goal |
|---|---|---|---|
| Copy, 300 B rows | 242,000 rows/s | 1.2 times dsync; 71% of plain inserts | 2 times dsync: missed |
| Copy, 15 KB rows | 259 MB/s | 0.8 to 1.4 times dsync, by run; 36% of plain inserts | 2 times dsync: missed |
| Copy, 500 rows of 1 MB | 1.5 s | 0.5 times dsync | Slower |
| Copy, 900 tables of 100 rows | 8.6 s | 0.9 times dsync | Slower |
| Own CPU a row, 300 B | 5.4 µs | 17% of dsync's | 20%: met |
| Own CPU a row, 15 KB | 121 µs | 59% of dsync's | 20%: missed |
| Backlog | 203,000 changes/s | 3.3 times dsync | 5 times: missed |
| | | 4.7 times `pg_recvlogical` | 2 times: met |
| Lag p99 at 80,000 writes/s, to MongoDB | 0.68 s | | Under 1 s: met |
| The same, back to PostgreSQL | 0.68 s | | Under 1 s: met in the one run of three whose writers reached the rate |

The limit of each is MongoDB's CPU: for inserts, for updates and their read-back, and for post-images.
Other entries have the profiles and the designs tried, for [the copy](peer-copy-other-designs.md), [the backlog](postgres-backlog-in-windows.md) and [the lag](peer-reading-both-logs.md).

## Conditions

- The servers, the tool and the load ran on 18 cores of a 32-core AMD EPYC VM. Other work kept its other 14 cores busy, and shared the disk.
- PostgreSQL 18 had `fsync` on. MongoDB 8.3 was a replica set of one member with a 16 GiB cache.
- Both tools wrote with `w: majority`, which waits for the journal. dsync sets no write concern, so that is also its default.
- Tidemark was commit 9567335 unless another is named, with one control node and two workers, all counted in its CPU. Its adaptive throttle was off (`max_slowdown: off`).
- dsync was commit 0a071d9, with `GOGC=400 --load-level Beast --writer-batch-size 1000 --stream-max-batch-size 1000`,
  pages of 1,000 narrow or 250 wide rows, and partitions of 20 pages.
- The tools took turns, each into a new database. After each run the benchmark compared every value with the source.
- A copy runs from the start of the migration until the tool reports it done. **Ready** adds Tidemark's sweep of both sides. dsync was not asked to verify.

CPU is in µs a row or change, as the median of the runs. Rates are in the order run.

## Copy

| 2.4 M rows of 300 B | Thousand rows/s | Own CPU | PostgreSQL | MongoDB |
|---|---|---|---|---|
| Tidemark | 269, 242, 239 | 5.4 | 2.1 | 45 |
| Tidemark until ready: 13.2, 14.7, 15.0 s | 182, 164, 160 | 11.4 | 6.0 | 52 |
| dsync | 205, 200, 191 | 31.9 | 2.4 | 29 |
| Plain inserts from memory, 32 connections | 322, 340, 363 | | | 29 |

| 100,000 rows of 15 KB | MB/s | Own CPU | PostgreSQL | MongoDB |
|---|---|---|---|---|
| Tidemark | 350, 259, 210 | 121 | 66 | 364 |
| Tidemark until ready: 6.1, 8.4, 9.0 s | 247, 178, 167 | 199 | 115 | 442 |
| dsync | 437, 191, 209 | 206 | 55 | 600 |
| Plain inserts from memory, 32 connections | 736, 199, 713 | | | 194 |

The wide runs vary more than the tools differ. In the fastest round dsync was ahead.

| Seconds | Tidemark | Until ready | dsync | Plain inserts | Largest worker |
|---|---|---|---|---|---|
| 500 rows of 1 MB (`--scale 0.25 megabyte`) | 1.7, 1.1, 1.5 | 2.5, 1.7, 2.2 | 0.8, 0.7, 0.8 | 0.4, 0.7, 0.8 | 433 MiB |
| 1,000 rows of 1 MB; MongoDB dropped its connections before the third round | 3.4, 4.6 | 5.8, 7.7 | 5.2, 4.9 | 4.2 | 428 MiB |
| 900 tables of 100 rows (`tables`) | 12.7, 7.6, 8.6 | 14.2, 8.7, 9.8 | 9.3, 7.6, 5.7 | 8.2, 4.9, 3.9 | 225 MiB |

Every copy spends about 0.8 s checking and preparing both sides before its first row, which is most of the gap on 1 MB rows.
With 900 tables, more than half of the time is MongoDB making the collections, one at a time.

## Backlog

The tool is paused while 1 M single-row updates commit, 30% of them on 10 keys. The time runs until 1,000 rows inserted after them are in MongoDB.

The load average fell from about 130 in the first round to 30 or 40 in the others,
and the CPU that the same work took fell with it, so compare within a round.

| | Thousand changes/s | Tidemark's multiple | Own CPU | PostgreSQL | MongoDB |
|---|---|---|---|---|---|
| Tidemark, which also reads each key back | 123, 203, 281 | | 9.7 | 10.5 | 53 |
| dsync | 34, 61, 95 | 3.6, 3.3, 3.0 | 45 | 9.3 | 126 |
| `pg_recvlogical` into `/dev/null` | 33, 43, 38 | 3.7, 4.7, 7.3 | 14 | 26 | |

Tidemark's runs kept about 15 of the 18 cores busy, 11 of them in MongoDB. It reads such a backlog through [four temporary slots](postgres-backlog-in-windows.md).

## Lag

The load is single-row updates, 30% of them on 10 keys. In PostgreSQL each is a transaction with `synchronous_commit` off.
In MongoDB they come in transactions of 100. Lag is the time from sending a durable insert, 50 times a second, to reading it on the other side.

| Run | Direction, rate offered | Thousand writes/s reached | p50, s | p99, s |
|---|---|---|---|---|
| 1 M rows, 15 s | To MongoDB, 80,000 | 80, 80, 80 | 0.32, 0.22, 0.06 | 0.98, 0.68, 0.16 |
| | Back to PostgreSQL, 80,000 | 50, 46, 80 | 0.42, 0.40, 0.18 | 2.0, 0.66, 0.68 |
| `--scale 0.3 --duration 10s`, at commit 94837ef | To MongoDB, 80,000 | 80, 80, 80 | 0.07, 0.07, 0.06 | 0.32, 0.27, 0.16 |
| | Back to PostgreSQL, 80,000 | 74, 75, 76 | 0.57, 0.28, 0.25 | 1.13, 0.68, 0.66 |
| | To MongoDB, 50,000 | 50, 50, 50 | 0.06, 0.06, 0.05 | 0.36, 0.08, 0.14 |
| | Back to PostgreSQL, 50,000 | 50, 50, 50 | 0.09, 0.12, 0.16 | 0.16, 0.37, 0.46 |

On the way back, MongoDB seldom took all 80,000 writes a second. In the runs of 1 M rows it spent 210 µs on each write, the application's own part included, and 130 µs in the run that reached the rate.

## Other shapes

The table has single runs of commit c09c0f0, on all 32 cores, while other work kept the load average at 18 to 83. Trust only large differences.

| Data | Tidemark: copy, ready | dsync | Plain inserts | Largest worker |
|---|---|---|---|---|
| 1 M rows, sparse integer keys | 4.0, 5.3 s | 8.9 s | 6.7 s | 531 MiB |
| 1 M rows, random text keys | 10.3, 13.5 s | 17.7 s | 9.3 s | 543 MiB |

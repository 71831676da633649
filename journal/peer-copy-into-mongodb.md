# Copying into MongoDB, against dsync

The aims were twice dsync's rate, and a fifth of its own CPU for each row. **Only the CPU of narrow rows meets its aim.**
[Another entry](peer-figures-on-one-machine.md) has every run. This entry tunes the copy as it is, and [peer-copy-other-designs.md](peer-copy-other-designs.md) has the other ways that were tried.

## The limit

On 32 cores dsync copies 260,000 narrow rows a second. Twice that is more than MongoDB takes as plain inserts of ready-made documents: 406,000 to 516,000.
Wide rows are the same: both tools and plain inserts reached about 250 MB/s.

Insertion alone, on an otherwise idle 32-core VM, one run each, 1.2 M documents of 300 B or more, in batches of 1,000.
The figures are thousands a second, and the server's µs a document:

| Connections | 4 | 8 | 16 | 32 |
|---|---|---|---|---|
| Plain inserts | 140, 17 | 257, 18 | 346, 24 | 433, 24 |
| In transactions, as a load is | 148, 24 | 265, 24 | 366, 31 | 488, 36 |
| The same, clustered collection | | | 543, 19 | 718, 22 |

Batches of 250 and 5,000 gave 315 and 363 against 366. So the transaction costs CPU but no rate, and a gate without one would gain nothing here.

A profile of the server during a copy, on a machine under heavy load:

| Share | Where |
|---|---|
| 22% | Inside `sched_yield`. Our reading: record ids rise, so every insert meets the others at the collection's last page |
| 21%, 20% | Inserting the record, and its `_id` entry, both with their part of those yields |
| 14% | The commit, a third of it the oplog |
| 8% | `$currentOp`, printing our own megabyte commands |

## Tried

Whole copies of 2 to 2.4 M narrow rows with two workers, on the idle VM, one run each:

| Transactions in flight, a worker | Rows/s | Own µs a row | Server µs a row | Worker MiB |
|---|---|---|---|---|
| 4 | 281,000 | 4.1 | 23 | 436 |
| 8 | 365,000 | 4.3 | 29 | 505 |
| **16** | **391,000** | **4.8** | **42** | **602** |
| 24 | 419,000 | 4.5 | 39 | 658 |
| No bound | 370,000 | 5.1 | 41 | 722 |
| 12, clustered collection | 646,000 | 4.0 | 19 | 534 |

- **A bound on transactions** was kept. Past 8 the rate hardly moves and the server's CPU rises, so 8 may be the better value; 16 was chosen before its row was measured.
- **The search for abandoned transactions** ran after any conflict in a slow transaction, such as two loads picking one ticket. It now waits for the fifth conflict.
- **The state's list of collections** was decoded by reflection in every transaction: a tenth of our CPU with 900 tables. It is now decoded by hand.
- **`InsertMany`** sends documents outside the command, where the server does not print them. But the driver copies and decodes each one, which cost more
  than the rest of the load together, and it gave 287,000 a second against 366,000. Dropped.
- **Clustered collections** are the one design that would meet the goal: no `_id` index, and no shared last page. They are still not used, because
  the application would pay for good in its reads ([mongodb-writes.md](mongodb-writes.md)), and so would the read-back.
- **No block compression, or larger pages in memory,** changed nothing for wide rows: 17,000 and 16,000 a second against 17,000.
  The same inserts had given 32,000 to 53,000 earlier in that run, so we take the limit to be the disk. It was not measured.

In the longer alternating runs the server spent 47 to 59 µs a row, against 36 for transactions alone. That gap is not explained.

## Own CPU

A wide row costs both tools mostly sockets and copies. In our profile of a copy and its sweep, system calls and `memmove` led, and the driver
copies each command twice more before it sends it. Avoiding that needs the driver's session internals, which it does not export.

## Two mistakes in the benchmark

- dsync takes 2 s to exit after its last write. Timing it to its exit made Tidemark look 3.4 times as fast on a small table, where it is in fact slower.
  The clock now stops at the line that it logs when it has written everything.
- Linux shares CPU between sessions, and each Tidemark node has its own. On a loaded machine that favoured Tidemark, so dsync gets one too.

# The copy of narrow rows is near the limit of MongoDB's transactions

The copy ran at 44% of plain inserts, and the goal was 90%. **That is still missed, and no load that is a transaction can meet it.**

## The limit

A load must write its gate's record, so that a late one is refused, and so it is a transaction. `realdb --limits` now also times a client that sends ready-made documents in transactions, with no source and no gate.

| 2.4 M rows, four shards, 32 quiet cores, in turn | Thousand rows a second | MongoDB's CPU, µs a row |
|---|---|---|
| Plain inserts | 744, 743, 639 | Not recorded |
| The same in transactions | 476, 496, 454 | 51, 49, and one not recorded |
| Tidemark, from `start` | 311, 329, 308 | 52, 51, 54 |

So transactions allow 64% of plain inserts, and the copy has 65% of that. In traced runs, the first task was queued 1.3 s after `start`. Without that time it has 82%.
In a profile, a transaction pays the observers of the oplog and of sharding for each document. [The ways to do without one](peer-copy-other-designs.md) all give up a rule of the copy, or rename the collection.

## What else took the cores

On five cores, a profile of the copy's middle had 35,000 samples, and we count about 14,000 that were not spent on rows. They went on change streams, cursors, the control nodes and the benchmark itself.
That is about two cores at any rate, so it matters on a small machine or a small shard, and little on 32 cores.

- **The watch on the target** asked each shard for its changes every 10 ms. No switch can follow before the sweep, so it now has its lull during a copy, unless a command waits for it. A foreign write is found up to a second later.
- **Every part of every chunk polled the cursors** until replay had passed its watermark, and then queued for its turn. It now queues first. Where MongoDB is the limit, the watermark has long passed by then.
  The parts' summed wait for replay fell from 78 s to between 6 and 9 s in a copy of 3.2 M rows.
- **The benchmark** started `tidemark status` ten times a second, which took a third of a core. It now asks less often while the end is far off. That is no gain of the product's.

The first two were timed only together, and once: 296,000 rows a second before and 331,000 after, on the 32 cores, under the same benchmark.

| 4 M rows, four shards, 32 cores, in turn, every value compared | bad6edf3 | Now |
|---|---|---|
| Thousand rows a second | 271, 285, 280 | 318, 310, 301 |
| Seconds until ready | 19.1, 18.1, 18.5 | 16.0, 16.2, 16.6 |
| MongoDB's CPU until ready, µs a row | 84, 79, 79 | 70, 66, 70 |
| PostgreSQL's in the copy; until ready | 2.0, 1.7, 1.7; 5.2, 4.7, 4.8 | 1.7, 1.8, 1.8; 7.7, 7.7, 8.0 |

PostgreSQL's extra CPU is all in the sweep. On five cores the same code takes 4.1 to 4.5 µs until ready. We take the cause to be sixteen readers that contend where there were four, but did not show it.
The sweep keeps about 22 cores busy, and the audit of the key's index could be made cheaper only by not descending the index for each key, which is what it tests.

## Tried, and not kept

Single runs of 3.2 M rows on the 32 cores.

| Change | Result |
|---|---|
| Two, three or six transactions in flight for each worker and shard | 266,000, **331,000** and 327,000 rows a second, at 49, 54 and 62 µs |
| Transactions of 1,000 or 300 rows, from a plain client | 437,000 and 356,000 |
| Each transaction's rows in the order of their hashes, from a plain client | 487,000, which is within the runs above. On five cores it was no faster |
| The hashed index last | [No sooner ready](the-shard-index-comes-last.md) while it fits the cache |

## Beside dsync

dsync 0a071d9 and Tidemark took turns on five cores of a busy machine, which also ran PostgreSQL and four shards. Every value was compared. dsync uses no transactions and proves nothing.

| Seconds | Tidemark's copy | Until ready | dsync's copy |
|---|---|---|---|
| 2 M narrow rows | 28.8, 24.3, 28.1 | 34.6, 29.9, 35.3 | 24.5, 22.3, 26.7 |
| 50,000 of 15 KB | 9.7, 8.1, 8.1 | 11.1, 9.8, 9.9 | 4.2, 3.4, 3.6 |
| 20,000 of 15 KB in `jsonb` | 7.4 | 9.8 | 5.9 |
| 200 of 1 MB | 4.2 | 4.7 | 1.1 |
| 200,000 with text keys | 6.4 | 10.0 | 3.3 |
| 800,000 in 64 partitions | 16.3 | 21.0 | 13.1 |

Tidemark is slower in each, and most of these runs are too short: its start takes about 2 s there. The worst gap is in large rows, and is not closed.
With 500 rows of 1 MB, the loads waited for their watermarks for two thirds as long as they took to store. Such rows go through a worker's 96 MiB in a fraction of a second, so the loads do not queue and still poll.
A larger window is the next thing to try, at the cost of the workers' memory.

# The copy of wide rows waits for MongoDB, and more loads do not help

Rows of 15 KB were the worst gap to dsync, and [the last guess](a-copy-at-the-limit-of-transactions.md#beside-dsync) was that a worker has too little in flight. **That guess did not hold, and the goals are still missed.**
Unless a figure says otherwise, it is from `realdb --shards 4` on 32 quiet cores. Every value was compared.

## Where the time goes

One worker's goroutines were counted twenty times in four seconds. These are single runs.

| Seconds | Until the tasks are queued | Loads | Sweep | Loads that queued for their shard's turn |
|---|---|---|---|---|
| 200,000 wide rows, with four workers | 1.4 | 5.5 | 1.3 | 20 |
| 100,000 wide rows of `jsonb` | 1.5 | 4.6 | 1.9 | 22 |
| 2,000 rows of 1 MB | 1.5 | 3.4 | 0.9 | 6 |
| 4 M narrow rows | 1.4 | 11.3 | 3.4 | 44 |

With wide rows that worker used 0.7 of a core. Of the CPU in a copy, MongoDB had 73%, Tidemark 19% and PostgreSQL 8%. The wait for watermarks stood out only with rows of 1 MB.

**The roofline** is a plain client with ready-made documents. In one run it reached 445 MB/s, and 541 in transactions. The loads above ran at 550 MB/s, and at 590 with rows of 1 MB.
So they are about at that limit, and a short copy loses the rest to its first 1.4 s. That does not show 90% of plain inserts: in the plain client's own run the copy had 240 MB/s.
That was the machine's first run, and a first run cost MongoDB twice the CPU on another machine too. With MongoDB at three quarters of the CPU, no change in the worker can double the rate.

## Twice the loads in flight

Two thirds of the transactions were at their guard or their commit, so twelve for each shard looked as if they would fill the gaps. Commit 5473a5a0 has that.

| 140,000 wide rows, in turn | **Six** | Twelve |
|---|---|---|
| MB/s, from `start` | 235 (the first run), 384, 380 | 311, 360, 376 |
| MongoDB's CPU, µs a row | 870, 407, 413 | 532, 437, 441 |
| Tidemark's | 172, 116, 116 | 153, 127, 123 |

It gained nothing, and was taken back. A shard has 64 tickets, and loads that pick the same one conflict. We did not count those conflicts, but sixteen workers can already have 96 loads on one shard.

## One copy fewer

Each load bypasses the closed collection's validator. Adding that option copied the whole command into new memory, and it is now added in place. The driver's own copies remain. Its gain by itself has not been measured, and dsync has not been run beside it.

## Against the release

| In turn | bad6edf3 | 9e2b1b73 | Times as fast |
|---|---|---|---|
| 3.2 M narrow rows: seconds of the copy | 13.2, 11.5, 12.1 | 10.3, 10.0, 10.5 | 1.18 |
| Until ready | 17.0, 15.0, 16.0 | 12.9, 12.5, 12.9 | 1.24 |
| 80,000 wide rows: seconds of the copy | 6.9, 5.7, 5.6 | 3.7, 3.9, 3.9 | 1.47 |
| Until ready | 7.9, 7.0, 6.9 | 4.6, 4.5, 4.6 | 1.55 |

Earlier commits gave 1.14 and 1.63 with a quarter more rows. Take the difference for that between machines, and not for a gain.
The goal of 2.5 times is 6.4 s for these narrow rows. Plain transactions alone take 6.7 s at 476,000 a second, with no start and no proof. For the wide rows it is 2.8 s, of which they take 2.2.

## `check`'s estimate

| Seconds to ready, foretold and found, one run each | 32 quiet cores | Five cores of a machine at a load of 25 to 86 |
|---|---|---|
| Narrow rows: 4 M, and 1.6 M | 34, 16 | 15, 69 |
| Wide rows: 200,000 with four workers, and 50,000 | 9, 8.4 | 5, 27 |
| 900 tables of 100 rows | Not recorded, 39 | 70, 212 |
| Wide `jsonb` | 16, 8.1 | |
| Rows of 1 MB | 14, 5.9 | |

The goal of a factor of 1.5 is missed both ways. The estimate takes the workers' slots for the target's cores, and two workers have sixteen on either machine.
Other constants would only move the miss, so they were left. It needs a measure of the target, to which `check` does not write.

## A dead shard still stops the copy

Going on means dropping that shard's part of each chunk and reading the range again later. A walk could remember such ranges, and would then pass `TestCopyGoesOnBesideADeadShard`.
But it would keep its slot until the shard was back, so a real copy would still stop after one task for each slot. The board would have to store which shards each range still owes.

That was not built. By reasoning, it would end the copy no sooner: if the shards are the limit, the dead one still has its whole share to take, and if the source is, it must be read twice.

## Still unexplained

On those five overloaded cores, three copies of 50,000 wide rows took 22, 25 and 24 s, at about 1,470 µs of MongoDB's CPU a row. With the throttle off one took 20 s. In one run each, dsync took 6.5 s at 391 µs, and plain transactions 7.7 s at 634.
A profile missed the loads and caught only the start. We suspect the work that goes on at any rate, such as moving and reading the cursors, but did not show it.

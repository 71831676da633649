# No cheaper way to make a small sharded collection

**The problem.** [The peak over 900 tables](the-way-to-a-cutover-over-900-tables.md) ends when its collections have been made.

## Is it the commands, or our steps around them?

We guessed at our own barriers and listings between the batches. One run had each step timed, on 12 cores, with 1.8 M rows and 5,000 writes a second.
Making took from 2.7 to 74.2 s of a copy that ended at 77.0, which is 80 ms a collection. Only in the first round, for about a second, was no batch being made. Our steps took 0.3 to 4 s a batch, while the others were made.

## What the commands cost

96 collections, 48 at once, on four idle shards with 12 cores, twice in turn.

| Way | ms each | The primary shard's CPU, ms |
|---|---|---|
| Zone, `create`, `shardCollection`, and the zone's removal | 29.4, 29.6 | 74, 81 |
| The same, 8 at once | 36.8, 36.9 | 76, 84 |
| Without `create`, and so without a validator | 28.1, 27.0 | 66, 70 |
| Each kind of command for all, and then the next kind | 31.9, 30.5 | 79, 82 |
| With every zone on the primary shard | 29.5, 25.6 | 79, 80 |
| A ranged key, with no zone | 26.2, 25.7 | 75, 77 |
| The zone's two commands alone | 2.2, 2.1 | 1 |
| **`create` alone** | 7.7, 6.8 | 12, 11 |

So no order, key or place helps. The database's primary shard does most of the work, on under three cores however many commands wait. We take that for the making of files, one at a time, but did not show it.

| Not built | Why |
|---|---|
| Leave unsharded the small tables that lie on the primary shard anyway | By these figures it saves a fifth on four shards, and 2% on 32. The balancer could never split one of them, and a table that is empty at `start` may be next year's largest |
| Leave all the coldest unsharded | It saves up to three quarters, at the same price, and puts most tables on one shard |
| Make them unsharded, and shard them after the copy | They would all lie on one shard, and the commands would run into the cutover |
| Begin during `start` | It could hide a few seconds, but the commands would overlap the closing of the target |

**The goal of 60 s is missed by this limit:** 26 s for 900 collections on idle servers, and two to three times that beside a copy on the same machine. It does not grow with the rows, so any copy of over a minute or two hides it.

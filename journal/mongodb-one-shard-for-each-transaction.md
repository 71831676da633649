# Each MongoDB transaction stays on one shard, and a stamp keeps it fenced

On eight shards Tidemark copied no faster than dsync, and drained 51,000 to 64,000 changes a second against a peak of 80,000. Every batch and load had rows for all shards and its
guard on the primary shard, so each committed in two phases. A plain client took 1.8 times the inserts and 2.7 times the updates when each transaction kept to one shard.

## MongoDB stays one shard to the core

A shard of the core has its own stream and fence. MongoDB's fence is one, and its streams are merged so that a chunk can move. So only the lanes follow the shards.
Nothing but speed rests on a lane's shard: the router still routes, and a transaction that spans shards is still atomic.

A lane has to be a fixed function of the key, known to every process without I/O. The first plan stored each collection's map from hashes to shards, because the server shuffles
the shards when it cuts a new collection. Five collections then all came out in one order: the shuffle's generator is never seeded. So a run of hashes has the same shard in every
collection, and the plan needs only the number of shards. That is not documented. A test counts the routers' commits in two phases, and will show if it changes.

The guards live in a hashed collection, under values whose hashes fall in the middle of each run. That takes no privilege on `config`, and moves no chunk.

## The fence without reading it

A transaction used to read the fence and the gates from its own snapshot, and they are on the primary shard. The options were:

| Way | Verdict |
|---|---|
| A copy of the state and of every gate on each shard | Each change of the fence becomes a commit across all shards, inside the pause |
| Read them in the transaction | The primary shard is again in every transaction |
| Act on an earlier read, and have the guard refuse one that is too old | Kept |

A barrier takes a cluster time as its stamp, and writes it into every guard as a floor. A transaction shows the stamp that it read with the state. A counter would do,
except that a primary shard restored from an old disk would count from below the floors for ever.

## What went wrong

**The cutover's pause grew from 0.3 s to over 1 s**, which the fault drill found. Lanes used to stop as soon as the fence was stored. Now they went on until the barrier reached their guards,
and with nothing to write they moved their cursors back to back. The barrier waited for a gap in each lane in turn: 550 to 670 ms on a loaded machine. Such lanes now commit ten times a second, and the barrier
takes eight guards of a shard at once. The same drill's seal fell from 0.9 and 1.1 s to 0.22 and 0.26 s.

**Light traffic filled a small cluster.** Any trickle gave every lane a position to store, so 32 lanes made about 270 majority commits a second with no rows in them.
Such lanes now wake on the same tick, and those of one shard move their cursors in one transaction (b18abfd).

**A plain read does not see a transaction that is prepared.** A barrier could therefore miss a cursor that had just been made across two shards. It now lists the guards with a causal majority read, which waits.

## Each change by itself

The builds took turns on eight shards of three members, with 4 M rows and a backlog of 1 M. Each row undoes what it names. The last build also swept in two passes, which comes after the copy and before the backlog. Rates are in thousands a second.

| | Copy | Backlog |
|---|---|---|
| With every change | 187, 224, 194 | 97, 127, 123 |
| Loads and lanes that ignore the shards | 129, 117, 142 | 40, 26, 39 |
| Loads of 256 KiB instead of 512, and 8 MiB for all lanes' queues | 168, 156, 202 | 63, 93, 101 |
| `bulkWrite` instead of `update` | 201, 197, 227 | 103, 129, 125 |

So `update`, which was a tenth faster from a plain client, gains nothing here. The second row is worse than 45c2524, probably because it spreads twice as many lanes over all shards.
The copy's own CPU rose from 5 to between 7 and 10 µs a row, and by 80% for wide rows, which are no faster. [The profile](mongodb-where-each-limit-is.md#the-copy) came later.

## The servers' limit

A plain client on eight shards of three members, 4 M documents of 340 B, each batch on one shard, in transactions unless noted. Single runs, in thousands a second; a repeat could differ by a quarter.

| Inserts | | Replaces of random documents | |
|---|---|---|---|
| 875 a batch, 4 at once on each shard | 264 | `update`, 500 a batch | 178 |
| 875, 8 at once | 369 | The same without upsert | 195 |
| 2,000, 4 at once | 359 | `bulkWrite`, 500 | 165 |
| 4,000, 3 at once | 344 | `update`, 2,000 | 207 |
| 2,000, no transaction | 381 | `bulkWrite`, 2,000 | 178 |
| 2,000, clustered collection | 408 | `$set` of one field, 500 | 168 |
| 2,000, hashed index dropped | 411, and 3.3 s to build it again | Delete, then insert | 100 |
| | | Reading them back by `$in`, 500 and 2,000 | 513 and 667 |

The primaries were 80% to 95% busy. Neither a clustered collection nor a dropped index buys enough to pay for what it costs the application or the balancer. Long runs of updates now go as `update`.
Replacing and then reading back allows about 140,000 writes a second, which with 30% of the changes on hot keys is 200,000 changes.

## Lanes stay on one worker

PostgreSQL's log has one reader. Spreading its lanes would mean sending each change to another process, or a slot for each worker, which [gained nothing](postgres-backlog-in-windows.md).
The worker spends about 20 µs on a change, in many goroutines, so it uses about three of eight cores. It was not built.
Sixteen shards then drained a backlog no faster than eight, and [a later look at each machine](mongodb-where-each-limit-is.md) found that the worker is not why.

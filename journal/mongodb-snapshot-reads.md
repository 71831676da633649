# A wrong total that MongoDB gives by itself

## Problem

On a sharded cluster, the tests' snapshot read of all balances was sometimes off by a transfer or two. It was first seen during a step-down with
chunks moving, just after a cutover, so the fear was that the application had seen the target in the middle of replay.
For a while the check read a wrong total again at its own cluster time, and passed it if it came right.

## Without Tidemark

A program with nothing but the Go driver ran on MongoDB 8.3.7, on a shared and heavily loaded machine. It had two shards, 10,000 accounts hashed on `_id`,
eight clients making transfers in transactions, and readers adding up the balances with read concern `snapshot`.

The first run gave **1,302 wrong totals in 5,652 reads, some of them before the first step-down.** No chunk moved. Later runs varied the read:

| Wrong totals, of reads | Snapshot session | The same, at a given cluster time | In a transaction |
|---|---|---|---|
| No fault, 40 s: `$group` | 77 of 349 | 8 of 228 | 0 of 267 |
| `find`, default batches | 57 of 309 | 9 of 215 | 0 of 237 |
| `find`, one batch | 0 of 290 | 0 of 226 | 0 of 246 |
| 29 step-downs and 20 chunk moves: `$group` | 140 of 769 | 13 of 503 | 0 of 489 |
| `find`, one batch | 0 of 629 | 0 of 487 | 0 of 447 |

So neither Tidemark nor a fault is needed. A read is wrong only outside a transaction, and only if it takes a `getMore`.
Our reading, not checked in the server's source: a `getMore` does not wait for a prepared transaction, and a router runs the shards' half of a `$group` through one.

We guessed wrong once more on the way. The check was first changed to a plain `find`, and the test with the balancer then saw a wrong total. That led to the row with default batches.

## What follows

- **The check is strict again.** It reads one snapshot in one batch, and fails on any wrong total. The second read had been no sound test either: it too was sometimes wrong.
- **Tidemark's own reads** ask for everything in one batch, and the gateway's run in transactions. A lookup whose reply passes 16 MiB does take a `getMore`, and does
  miss a commit that a shard has yet to log: `TestOrderAcrossShards` holds one back under a lookup of 24 MiB. It also checks that the log gives that commit after the lookup's position, which makes it harmless: the change stream has yet to return that commit, and the key is replayed or checked again when it does.
- **The manual** tells applications to add up money in a transaction.

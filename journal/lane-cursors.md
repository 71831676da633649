# A cursor for each lane, not a position in each document

## Problem

Replay is retried, and a paused worker can wake at any time. The receiving side must refuse a change that is late or repeated.
There are two places to keep what it needs to know.

- **A position in each document.** Every write is an upsert whose filter says "only if the stored position is lower". No transaction is needed.
- **A cursor for each lane.** A batch and its lane's cursor commit in one transaction, only if the cursor is the expected one.

## On MongoDB

`BenchmarkAlternatives` in `internal/connector/mongo`, at commit 5e844e8 (removed since). MongoDB 8.3, one-member replica set, majority writes,
100,000 documents of about 300 B, each replaced once in random order, batches of 1,000, 8 writers.
The 32 cores were shared with other work (load 30 to 47), so CPU time says more than the rates.

| Way | Server CPU, µs a row | Rows a second |
|---|---|---|
| Cursor, `bulkWrite` in a transaction | 64, 63, 54 | 65,000, 41,000, 85,000 |
| Position in each document | 194, 248, 229 | 36,000, 8,000, 18,000 |

The cursor is three to four times cheaper. Our reading is that a filter on `_id` alone takes the server's shortest path while one
with a second condition is planned, and that each write outside a transaction pays for its own commit and oplog entry.
We did not profile the server to divide the gap between the two. The position design was not measured on a sharded cluster.

## On the built-in target, in a whole migration

Commit `e63781c` built the second way, behind `TIDEMARK_ROW_POSITIONS=1`, and `e6338a6` removed it. The first does not compile, for a reason elsewhere:
check out `3b7ed76`, which was measured. A shard kept 20 bytes of position after each document, and a tombstone for each deleted key, and wrote a key
only if its position was no later than the batch's. The cursor stayed as a checkpoint that refused nothing. The lanes were unchanged, with one batch in flight each.

The two ran in turn under the ledger's traffic, with 4 shards and 500,000 rows, on 18 cores of a shared machine. Every run passed its check of both sides.

| | Cursor | Position in each row |
|---|---|---|
| `bench backlog --changes 600000`, thousand changes/s | 879 / 817 / 752 | 788 / 852 / 645 |
| The target's CPU seconds for that | 5.0 / 5.5 / 5.8 | 5.9 / 5.1 / 6.7 |
| `bench migrate --writes 20000 --reads 20000 --scan`, s to cutover | 1.9 / 2.4 / 2.0 | 2.0 / 2.3 / 2.3 |
| Lag p99 in that copy, ms | 62 / 61 / 69 | 79 / 85 / 63 |

Positions are no faster, and the gap is within the runs' spread. This shard reads each document that it replaces anyway, and each command is atomic anyway,
so neither way costs it much. Positions would allow several batches of a lane in flight. We did not build that: two lanes a shard already keep its applying goroutine busy.

## Choice

The cursor, which also wins on what is not speed:

- Documents carry no field of ours, so nothing has to be stripped from 3 billion of them after the switch.
- A delete needs no tombstone once the copy has ended. With positions, it needs one for as long as any worker might wake.
- One write to each cursor stops all replay, which is what the seal needs.
- A cursor behind its checkpoint shows that the side lost data.

It costs a transaction for each batch (on a sharded cluster, across shards), and the copy needs markers and a gate of its own.
Small batches pay most: 102 µs a row at 100 rows, against 74 µs at 1,000 in the same run.

# A cursor for each lane, not a position in each document

## Problem

Replay is retried, and a paused worker can wake at any time. The receiving side must refuse a change that is late or repeated.
There are two places to keep what it needs to know.

- **A position in each document.** Every write is an upsert whose filter says "only if the stored position is lower". No transaction is needed.
- **A cursor for each lane.** A batch and its lane's cursor commit in one transaction, only if the cursor is the expected one.

## Measurement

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

## Choice

The cursor, which also wins on what is not speed:

- Documents carry no field of ours, so nothing has to be stripped from 3 billion of them after the switch.
- A delete needs no tombstone once the copy has ended. With positions, it needs one for as long as any worker might wake.
- One write to each cursor stops all replay, which is what the seal needs.
- A cursor behind its checkpoint shows that the side lost data.

It costs a transaction for each batch (on a sharded cluster, across shards), and the copy needs markers and a gate of its own.
Small batches pay most: 102 µs a row at 100 rows, against 74 µs at 1,000 in the same run.

# Writing to MongoDB

The server's CPU for each document is the limit. Figures are from a shared 32-core machine under a load of 25 to 50, MongoDB 8.3, one-member sets,
8 writers and documents of about 300 B. The benchmarks of the ways that lost are at commit 5e844e8.

## Loading

| Way | Server, µs a row | Own, µs a row |
|---|---|---|
| Plain insert, which no gate can refuse | 15 | 1.7 |
| Transactions of 250 | 31 | 7.2 |
| Transactions of 1,000 | 24 | 3.1 |
| Transactions of 8,000 | 23 | 2.4 |
| Transactions of 1,000, clustered collection | 15, 17 | 2.6, 3.1 |

Clustered collections load a third cheaper, but reading two distant keys with `$in` took 190 ms against 1.5 ms among 200,000 documents.
The application would pay that for good, so they are not used.

One duplicate key aborts a transaction, so a load looks first. It reads the span from its least key to its greatest, which is nearly empty, and names every key only if the span is not.
The look was first inside the transaction. On two shards loads ran at 30,000 rows/s with the servers mostly idle; we suspected that the span's edge waited for the neighbouring
load's prepared transaction. Outside it, as a hint that the transaction checks, they ran at 65,000.

With four lanes writing 17,000 to 19,000 random keys a second into a million rows, transactions of 2,000 rows loaded 48,000 rows/s.
Their size now shrinks on a conflict and grows on success, and the look is repeated on each try: 137,000 rows/s (on a less loaded machine; CPU fell from 103 to 84 µs a row, replay included).
A lane that loses twice flags its cursor, and new loads wait for it.

## Replay

| Way, batches of 1,000 | Server, µs a row |
|---|---|
| `bulkWrite` | 64 |
| `update` on one collection | 75 |
| The same without upsert, which cannot insert | 54 |
| The same with upsert, sorted by key | 48 |
| Delete, then insert | 84 |

These are single runs, and a repeat of the first gave 54. We use `bulkWrite`, which takes 900 collections in one round trip, sorted by key.
Delete and insert is kept for the retry after a duplicate in a unique index, where values change hands.

**Ordered writes through a router cost 720 µs a row** (7,700 rows/s), since it sends them in runs that end wherever the shard changes.
Only repeated keys and tables with a unique index are now sent in order: 119 µs (54,000 rows/s).

Lanes and loads were [later aligned with MongoDB's shards](mongodb-one-shard-for-each-transaction.md), which avoids the commit across shards.
A load on two shards costs 58 µs a row against 24 on a replica set; the hashed index is part of that.

# A shard's failover forgot the gateway's locks

**Found by** the tester of clients' records (a model), in [the fix for write skew](gateway-write-skew-on-mongodb.md).

**How it showed.** `[get x, add y]` took its snapshot on the database's primary shard, and its next message was 0.3 s late. Meanwhile `[get y, add x]` committed on another shard, whose primary then stepped down.
Both read 0 and both committed, in 6 of 8 pairs.

**Cause.** Two locks of one key were entries of a unique index, in two different documents. A primary makes those conflict, and a member that has applied one from the oplog does not.
A transaction that has yet to reach a shard survives its failover, and brings its old snapshot to the new primary.

**Fix.** A lock is a document whose `_id` is the key's hash. The transaction inserts it and deletes it again, and every member keeps the history of an `_id`.
Each command names its collection's UUID, since an insert would otherwise make a dropped collection anew, unsharded.

| Not built | Why |
|---|---|
| Refuse a snapshot from before the shard's present term | A router does not pass the term on. And a transaction that was prepared at the failover commits after it |
| A fixed set of lock documents | Two groups of 1,000 keys would nearly always share one |

**A wrong first test** passed without the fix. It took the shards' order for that of the hashes, and had the wrong primary step down.

**Test.** `TestGatewaysLockOutlastsAFailover`.

**Cost.** A second round trip for each shard of a group that writes, and two entries of the oplog for each key. A gateway's first write after it opens a side looks the collections up.

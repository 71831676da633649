# The gateway's transactions on MongoDB allowed write skew

**Found by** the tester of clients' records (a model). `[get B, add A]` and `[get A, add B]` both read 0 and both committed, in 199 of 200 pairs. On PostgreSQL none did.

**Cause.** MongoDB has two transactions conflict only if both change one document. A read takes no conflict, and a key that holds nothing has no document to take one on.

**Fix.** A group that writes puts a hash of every key that it names into a unique index of `_tidemark_locks`, and takes them out again, in one command. MongoDB then refuses the second of two overlapping groups that share a key,
even if the first has committed and left nothing there. Commits thus have a serial order, and a group that only reads sees a prefix of it.

| Not chosen | Why |
|---|---|
| Change each document that is read, and change it back | The way back would replay those changes, and an absent key has no document |
| Read the keys again just before the commit | A writer that commits between that look and the commit shows a reader an order that does not exist |
| A fixed set of lock documents | Two groups of 1,000 keys would nearly always share one |
| A document for each key | Two entries of the oplog for each key, where this has two for each group |

The index [did not outlast a failover](a-failover-forgot-the-gateways-locks.md), and has given way to a document for each key.

**Tests.** `TestGatewayTransactions`: `AreSerializable` and `ConflictWithWhatTheyMissed`.

**Cost.** One more round trip for each group that writes, and an index entry for each key, on [its document's shard](a-gateway-write-spans-two-shards.md). A row that writing transactions only read now has them take turns between gateways.
Plain drivers take no such locks, so towards them the gateway is one more transaction of MongoDB's.

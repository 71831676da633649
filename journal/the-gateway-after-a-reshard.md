# After a reshard, the gateway could not change the new key in several rows

**Found by** the tester of the clients' records (a model).

**How it showed.** A live collection was resharded on a column outside its key. A transaction that changed that column in several rows was told `unavailable` at every try.

**Cause.** A router moves a document to another shard only if that update is its command's one write. The gateway works round that for a planned `shard_key`, and knew nothing of this one.

**Fix.** After that refusal, which undoes the transaction, the gateway runs it again with one command for each write.

**Test.** `TestCollectionsThatAreResharded`.

**Cost.** Such a transaction takes a second try, and a round trip for each row.

**What is left.** The tester of the fix (a model) found that a transaction of some hundreds of rows on such a collection outruns the gateway's time, whether or not it changes the key, and is told `unavailable` at every try.
A write that lacks the shard key makes the router search every shard. No fix was built. The path for planned keys outside `_id` would serve, but it changes a key by a delete and an insert, and the gateway would need the config servers to learn the key. `TestGatewayWritesManyRowsAfterAReshard` delays each update at its shard, and is expected to fail.

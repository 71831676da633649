# After a reshard, the gateway could not change the new key in several rows

**Found by** the tester of the clients' records (a model).

**How it showed.** A live collection was resharded on a column outside its key. A transaction that changed that column in several rows was told `unavailable` at every try.

**Cause.** A router moves a document to another shard only if that update is its command's one write. The gateway works round that for a planned `shard_key`, and knew nothing of this one.

**Fix.** After that refusal, which undoes the transaction, the gateway runs it again with one command for each write.

**Test.** `TestCollectionsThatAreResharded`.

**Cost.** Such a transaction takes a second try, and a round trip for each row.

**Many rows.** The tester of the fix (a model) found that a transaction of some hundreds of rows on such a collection outran the gateway's time, whether or not it changed the key, and was told `unavailable` at every try.
A write that lacks the shard key makes the router search every shard. The gateway now asks for a collection's real key when it has 32 or more writes for it, and takes the path for planned keys outside `_id`.
That costs one look a second at most for each such collection. The look needs the config servers, so writes wait for it for 0.5 s at most, and then go on with the last answer.
A table with `every_version` or an excluded column still changes the key one row at a time. Test: `TestGatewayWritesManyRowsAfterAReshard`.

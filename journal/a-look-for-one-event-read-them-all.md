# A look for one event read them all

**Found by** a developer (a model), in `TestShardedTargetWithMovingChunksAndAFailover`. It came with [each shard's landmark](what-the-record-of-foreign-writes-missed.md), and was never released.

**How it showed.** A cutover was refused because its rehearsal ran out of time. The shards' logs had single replies of over 30,000 events, of 4 s each.

**Cause.** Each opening of the log asks every shard for its first event from the landmark on, in a batch of one. A router does not pass that size on to a single shard, which read on to the end of its oplog.

**Fix.** The stream's pipeline fails at its first event, with an error that quotes the event's time. A change stream takes no `$limit`.

**Cost.** The shard may log that error, at each opening of the log.

**Test.** `TestLookForALandmarkReadsNoLaterEvents`.

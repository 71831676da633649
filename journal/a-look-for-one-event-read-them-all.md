# A look for one event read them all

**Found by** a developer (a model), in `TestShardedTargetWithMovingChunksAndAFailover`. It came with [each shard's landmark](what-the-record-of-foreign-writes-missed.md), and was never released.

**How it showed.** A cutover was refused because its rehearsal ran out of time. The shards' logs had single replies of over 30,000 events, of 4 s each.

**Cause.** Each opening of the log asks every shard for its first event from the landmark on, in a batch of one. A router does not pass that size on to a single shard, which read on to the end of its oplog.

**Fix.** The stream's pipeline fails at its first event, with an error that quotes the event's time. A change stream takes no `$limit`.

**Cost.** The shard may log that error, at each opening of the log.

**Test.** `TestLookForALandmarkReadsNoLaterEvents`.

## The same on a replica set

**How it showed.** A migration with no traffic and 233 MB of oplog cost the live MongoDB 1.0 cores, with six scans of up to 4 s in 30 s.

**Cause.** There the batch of one is honoured, but the reader had already asked for the next event, which matches nothing. Closing the stream cut that request off.
The driver then tries to kill the cursor under the context that has just ended, and forgets it, so the server read on to the oplog's end. Every log that was closed left such a cursor for ten minutes.

**Fix.** A look for one event asks only when its caller waits. And a reader kills by id any cursor that the driver has forgotten, without holding up `Close`.
The kill alone would leave a scan for one round trip, and the first alone would leave the other readers' cursors.

**Result.** 0.3 cores and no scan, in one run each on a shared machine. Five looks read 175 entries, where they read 60,225.

**Tests.** `TestLookForALandmarkScansNoLaterOplog` and `TestClosedLogLeavesNoCursorOnTheServer`.

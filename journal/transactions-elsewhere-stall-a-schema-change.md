# Transactions in another database stalled the way back

**Found by** the design review (a model). With overlapping 40 s transactions in another database, a column that was added after a cutover stopped replay to the source for as long as they went on.

**Cause.** Before it changes a live collection, Tidemark sits out every open transaction, since MongoDB does not list what one has locked. That took longer than the caller's 30 s, each time.

**Fix.** Meanwhile it probes the collections every 2 s, by dropping an index that does not exist with a limit of 0.1 s. That needs the same lock, so if it passes, no long transaction is on them.

**Failed.** `collMod` with a time limit. On a sharded 8.3 the command returned on time, and its coordinator kept the collection's other writes waiting.

**Test.** `TestTransactionInAnotherDatabaseDelaysNoChangeToALiveCollection`.

**Cost.** While a long transaction is on the collection itself, each probe holds up its other calls for 0.1 s. One that begins between the probe and the command can still hold them up until it ends.

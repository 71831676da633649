# A report that began in a `leave`'s pause stopped every write

**Found by** the tester of the clients' records (a model). It came with the fix that made `leave` a rollback of its tables.

**How it showed.** A reader opened a transaction on the collection between the pause's probe and the rename. The `leave` had been decided, and neither side took a write until the report ended.

**Cause.** A rename waits for every open transaction, and only Tidemark's own were ended.

**Fix.** After a second of waiting, the transactions on the closed collections are ended, as they are for a change of a validator.

**Cost.** Such a report fails.

**Test.** `TestReportThatBeginsInALeavesPauseIsEnded`, on a replica set and on a shard. A fail point holds the rename while the report begins.

# A table that left under v0.5.0 stayed open on both sides

**Found by** the tester of the operator's tools (a model).

**How it showed.** After the upgrade MongoDB still took that table's writes, which never came back. The gateway did not know it, and another `leave` changed nothing. A dropped table whose collection was kept had PostgreSQL as its route.

**Cause.** v0.5.0 only excluded the table in the file, and named its collection in the state. Everything now goes by the plan.

**Fix.** The leader finds such names, closes the collections, and then notes each table's side in the plan. A first try did that in the other order, and for a moment the collection passed for one that the application had made.
A repeated `leave` also put the name back in the state, which would have kept a restored collection open. It now stores nothing.

**Cost.** A driver that still uses that collection is refused. Its documents are kept in `_tidemark_kept.NAME.ID`.

**Still open.** Once a rollback has given the application that collection, the state no longer names it, and it looks like one that the application filled itself. Closing those would take away live data.
Nor is anything done after `finish`, for a table that has become unfit or whose name needs escaping on MongoDB, or for the gateway if the table left before the cutover. None of these was attempted.

**Tests.** `TestTableThatLeftUnderAnEarlierReleaseHasOneSide`, and `TestTableThatLeftBeforeAnEarlierReleasesRollbackHasOneSide`, which is expected to fail.

**Later: after a switch.** MongoDB's state still lists the collections that it has given the application. One of those that has documents, and whose table the source still has, now blocks a cutover and `finish`.
Closing it unasked was turned down again, since it may be the one in use. `leave` closes it, and dropping the table keeps it. A rollback is not blocked: it changes nothing for that table, and may be urgent.
That test now passes. After v0.5.0's `finish` the list is gone, and nothing is left to refuse, so `TestTableThatLeftAMigrationWhichAnEarlierReleaseFinishedHasOneSide` is expected to fail.

# A table that had left was read by old snapshots, or served by neither side

**Found by** the tester of the fix to `leave` (a model).

| How it showed | Cause | Fix |
|---|---|---|
| Beside a report on PostgreSQL, `leave` exited 0 and no side took the table's writes for 30 s | That fix closes the collection for good, and `DROP TRIGGER` waits for every reader | `leave` refuses, before the pause and again in it, unless such transactions end within 1 s |
| A transaction that began before `leave` then read the table without a write that MongoDB had acknowledged | Lifting one table's fence did not end old snapshots, as a rollback does | It ends those from before the pause |
| A table with a partition made by `LIKE … INCLUDING ALL` refused every read after `leave` | `LIKE` copies the read guard, under a name that Tidemark did not drop | Copies of a released table's guard go with it |

**Cost.** As at a rollback, the application's sessions that have kept a snapshot since before the pause are ended, whichever tables they use.

**What is left.** A report that begins in the moment between the decision and the release still keeps the table closed until it ends.
A rollback keeps a guard that refuses old snapshots. A released table has none, so one on a standby, or of a user whose sessions Tidemark may not end, still reads it.

**Test.** `TestTableThatLeavesOpensAtOnceAndToNewSnapshotsAlone`.

# A transaction that began on the closed PostgreSQL read it after the rollback

**Found by** the tester of clients' records (a model).

**How it showed.** A REPEATABLE READ transaction first read a table outside the migration, while PostgreSQL was the standby. After the rollback it read the migrated tables from that snapshot:
13 of 24 lacked a payment that was acknowledged before they began, and 7 saw part of one.

**Cause.** Opening gave back the rights, which are checked against the present. The rows are not.

**Fix.** The opening notes its transaction's id, and the read guard stays on to refuse, with 40001, any snapshot that cannot see it. The guard goes once no such snapshot is left.
Ending every older transaction was considered. It would end reports and backups that never touch a migrated table.

**Test.** `TestSnapshotFromBeforeTheOpeningReadsNoMigratedTable`.

**Cost.** After a rollback, one function call whenever a query is planned, for as long as an older transaction is open.

## On a standby

**Found by** the tester of the core (a model). The guard came off as soon as the primary had no old snapshot, and that replicated. A report on a hot standby then read 0 for a payment of 100.

A standby's snapshots show on the primary only with `hot_standby_feedback`, and not at all from a cascade without it. So the guard now stays on a server that has a physical sender, a physical slot or `archive_mode`.
It costs that function call until the migration ends. A standby with no slot that is disconnected all that time is still missed.
Test: `TestSnapshotOnAStandbyFromBeforeTheOpeningReadsNoMigratedTable`.

**Later,** the guard was kept on every server until the migration ends, since the primary cannot know of a standby that is away. `TestSnapshotOnAStandbyThatWasAwayReadsNoMigratedTable` read the stale table before that.

## `COPY ... TO`

**Found by** the tester of the fences (a model). `COPY` of a table has no plan, so it meets only privileges and row security. The last two options were built, and at first undone:

| Option | Why not |
|---|---|
| Keep `SELECT` revoked | Privileges are those of the present, for every transaction of a user alike |
| Row security while an old snapshot lasts | `COPY ... FROM` and `pg_dump` then failed on the live table, for new sessions too. It takes an exclusive lock on each table, twice |
| End the transactions that have an old snapshot | It passed this test and failed `TestSnapshotFromBeforeTheOpeningReadsNoMigratedTable`. A report on other tables is in the very state of a transaction that will dump this one, so every such report and statement is ended at each rollback. It reaches no standby |

**The last was put back,** since a right answer outranks a report that has to be run again. It is narrower than the first time:

- It runs within the opening's transaction, once replay has stopped. So there is no moment between the opening and the ending, and no call can be cut off between them.
- It spares readers, superusers, users with no right to a migrated table, and whatever gives its snapshot up within 100 ms. A cutover that is given up ends nothing.
- The leader does the same on each standby that it can reach, once that has replayed the opening. The guard now outlasts a wraparound of transaction ids, so that is done only within a billion of them.

`TestSnapshotFromBeforeTheOpeningDumpsNoMigratedTable` and `TestSnapshotOnAStandbyFromBeforeTheOpeningIsEnded` failed before. The test of the guard now uses sessions that Tidemark may not end.
Those, and sessions on a standby until Tidemark gets there, can still dump their snapshot. The cost is up to 100 ms of a rollback's pause, and a long report or dump of the application's user.

**The guard made dumps unreadable,** as the tester of the fix for standbys (a model) found. A dump carries the guard with the opening's transaction id, which on a new server lies ahead, so every read got 40001.
The guard now passes an id that the server has yet to give out. The system's identifier would be more direct, and a managed service may hide it. `TestDumpThatIsTakenAfterARollbackServesOnANewServer` shows it.

# A transaction that began on the closed PostgreSQL read it after the rollback

**Found by** the tester of clients' records (a model).

**How it showed.** A REPEATABLE READ transaction first read a table outside the migration, while PostgreSQL was the standby. After the rollback it read the migrated tables from that snapshot:
13 of 24 lacked a payment that was acknowledged before they began, and 7 saw part of one.

**Cause.** Opening gave back the rights, which are checked against the present. The rows are not.

**Fix.** The opening notes its transaction's id, and the read guard stays on to refuse, with 40001, any snapshot that cannot see it. The guard goes once no such snapshot is left.
Ending every older transaction was considered. It would end reports and backups that never touch a migrated table.

**Test.** `TestSnapshotFromBeforeTheOpeningReadsNoMigratedTable`.

**Cost.** After a rollback, one function call whenever a query is planned, for as long as an older transaction is open.

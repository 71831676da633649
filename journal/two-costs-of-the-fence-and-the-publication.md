# A cutover fails a whole backup, and a publication fails updates without a key

**Found by** a reading of the manual (by a model), and then shown on a real server. Neither is fixed.

**A backup.** From a cutover on, `pg_dump` of the whole database fails for a user who is no reader, and so the tables that are still live get no backup.
`pg_dump` reads by the same `COPY` that the fence must refuse. If it got the rows, so would the application. If it got none, the backup would pass for whole with empty tables.
A refusal before the cutover would hit every database whose owner can log in, since nothing shows who makes backups. Listing the user under `readers`, or leaving the closed tables out, works: `TestOwnersToolsWorkThroughoutAMigration`.

**A key that is changed in two transactions.** PostgreSQL refuses updates of a published table that has no replica identity, until Tidemark [unpublishes it](../docs/known-issues.md#a-stall).
Only an event trigger could do that at once. Earlier releases had such triggers on a live side, and [only a superuser could then restore its dumps](the-owners-backup-stopped.md), which is worse.
`REPLICA IDENTITY FULL` from the start would need an exclusive lock on each table, and log every old row whole.
A spare unique index as the identity was tried in SQL. Updates went on without the key, but the index then refused rows that the new key allows.

**Tests.** `TestBackupJobThatIsLeftAsItWasGoesOnAfterACutover` and `TestATableThatHasJustLostItsKeyTakesAnUpdate` are expected to fail.

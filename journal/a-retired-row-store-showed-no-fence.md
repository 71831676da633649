# Under restored control disks, `abort` took a retired row store for live

**Found by** the tester of the fixes at a migration's end (a model).

**How it showed.** Between the built-in engines, the control disks were backed up before the cutover and put back after `finish`. `status` said that the source was live and had lost data, and `finish` was refused.
`abort` exited 0, and then nothing served the tables.

The advised `recopy --accept-loss source` was taken, and the history spoke of copying the live target again. Neither destroyed anything. Both stores refuse to join a migration that has ended there,
and a copy begins by joining. The rows that were read back 40 s after such a `recopy` were unchanged.

**Cause.** A row store that had retired said that it had no record of the migration, where PostgreSQL and the document store show a retired fence. So no fence was ahead of the record.

**Fix.** A row store shows the retired fence if all of the migration's tables are closed for good. That fence has the attempt of the last wave, which may be lower than the record's, so a retired fence counts whatever its attempt.

**Test.** `TestRecordFromBeforeTheCutoverFollowsARetiredRowStore`.

**Cost.** One more call to a row store that is not in the migration, when its fence is read. Nothing stored has changed.

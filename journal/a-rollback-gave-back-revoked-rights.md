# A rollback gave back rights that had been revoked, or had passed to a new owner

**Found by** the testers of PostgreSQL and of public reports (models).

**How it showed.** After a rollback an analyst read a column that had been revoked on the closed side, and had a revoked grant option. A former owner could truncate the table, and the new one could not insert.

**Cause.** A placeholder on `tableoid` stood for every grant of its kind that the grantee had ever had on record, without the grant option. A `REVOKE` of a column found nothing to take. The record named the owner by role.

**Fix.** With event triggers, the tables that a `GRANT` or `REVOKE` may name get their rights back as it starts and lose them as it ends, so PostgreSQL itself works out the result. Nobody can use them in between.
With or without those, a placeholder carries the grant option, a new one no longer revives an earlier grant, and the record follows the owner.

The test makes the same random changes on a closed database and on a twin. It found one more bug: if Tidemark's user also had a role with a grant option, PostgreSQL revoked in that role's name, which took nothing, and the closed table could be dumped. The fence now takes the owner's role to grant and revoke.

**What is left.** Without event triggers, a `REVOKE` of a column, or of the owner's `TRUNCATE`, leaves no trace of whom it named. No placeholder can stand for those: the only right that such a statement takes is the one that opens the table.

**Cost.** A fifth event trigger. A `GRANT` or `REVOKE` on a closed table also opens and closes its rights.

**Test.** `TestReopenedSideHasTheRightsOfATwinThatWasNeverClosed`. What was left is [fixed with the event triggers](event-triggers-without-a-superuser.md).

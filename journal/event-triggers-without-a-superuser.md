# Without a superuser, DDL opened a closed table

**Found by** a reading of the manual's caveats, and the testers of PostgreSQL and of schema changes (models).

**How it showed.** For about a second a closed PostgreSQL took [an insert past a disabled trigger](an-insert-past-a-disabled-trigger.md), served [a table that was made again and a new partition](a-replaced-table-had-no-fence.md), and let a table be dumped after a `GRANT`.
A rollback [undid a `REVOKE` of columns](a-rollback-gave-back-revoked-rights.md), and a dump just after a rename [gave a grant to another column](a-dump-gave-a-grant-to-another-column.md). That was the walk-through's own setup.

**Cause.** Only a superuser may make event triggers, and nothing else runs between a user's DDL and its next statement.

| Option | Verdict |
|---|---|
| A second barrier on each table: a check, a foreign key, row security | Run earlier. [Its exclusive lock stalled commits](a-check-on-each-closed-table.md), and a new table has none |
| An object that makes `DROP TABLE` fail | `CASCADE` and a rename pass it, and it would break `pg_restore --clean` |
| An administrator makes the event triggers once | They would be in every dump of the live side, [which then only a superuser can restore](the-owners-backup-stopped.md) |
| **An administrator installs a function that makes and drops them** | Built |

**Fix.** The function is `_tidemarkadmin.set_event_trigger`. Tidemark calls it only if superusers own it and its schema, since a restore with `--no-owner` hands it to somebody else.
It is a step of the manual's setup, and `check` prints it where it is missing. It also takes effect after a cutover.
No catalog says whom a managed service lets make event triggers, so a probe makes one on an event that does not exist, and reads which error comes first. That was run only on stock servers.

The triggers' functions now also run as a user who is no superuser, which took more:

- It cannot close a table whose owner's role it lacks. Such a `CREATE` is refused, with the `GRANT` that allows it. A superuser's is passed over, since a restore names the owner next, and it fails no `GRANT` on other tables.
- It cannot `SET ROLE` there, and the server could then revoke in the name of another role that has a grant option. So the statement runs in a function that belongs to the table's owner for that moment.
- It cannot end a superuser's session, which [could have held up an opening](an-open-grant-held-up-a-rollback.md).

**What is left.** Without that step all of this can still happen, and nothing in PostgreSQL could prevent it. Refusing such a setup was built and undone: it turned away the setup that earlier releases documented, and blocked their running migrations at the upgrade.
A direct grant to a reader that already has a loan leaves no trace there either, and goes with the loan. Keeping every loan would bring back [a leak](readers-got-and-kept-too-much.md).

A new member of `pg_read_all_data` can dump a closed table in any setup, and read the keys in `_tidemark`. No event trigger sees a change of roles, no `REVOKE` counts, and `COPY` has no plan.
Only row security stops it, which [was built and undone](postgres-closed-to-everyone.md) because it stops the readers' backups and replay too.

These were later run as SQL on PostgreSQL 18. Each closes its gap, and breaks something more ordinary.

| Gap | Try | What broke |
|---|---|---|
| A table that is made again | Default privileges that give the owner no `SELECT` or `INSERT` | An insert into any other new table, even a temporary one |
| A reader's own grant | A loan in the name of the migration's user, which the catalog keeps apart | `DROP OWNED` missed it, so `DROP ROLE` failed. Dumps got a `SET SESSION AUTHORIZATION`, which needs a superuser |
| The same | A loan of every column | The reader's `pg_dump` could not lock the table |
| `pg_read_all_data` | Row security that is not forced, which spares replay | A reader's `pg_dump`. A member with `BYPASSRLS` also still got through |

**Cost.** One more step in the setup, and a schema that the administrator drops afterwards. The migration's user can have its own code run at anybody's DDL in that database, as it already could at a query of a migrated table.

**Tests.** `deputy_test.go`, and two more runs of `TestReopenedSideHasTheRightsOfATwinThatWasNeverClosed`. `TestDDLOpensNoClosedTableWithoutEventTriggers` and `TestClosedTableIsNotDumpedUnderANewRight` are expected to fail.

# The fence has its event triggers without a superuser

**The problem.** Four open bugs had one cause. Where the migration's user could make no event triggers, nothing ran between an owner's DDL and its next statement. So for about a second a closed PostgreSQL took
[an insert past a disabled trigger](../an-insert-past-a-disabled-trigger.md), served [a table that was made again and a new partition](../a-replaced-table-had-no-fence.md), and let a table be dumped after a `GRANT`. That was the walk-through's own setup.

**Options.** Only the last was built. The first had been run before, and the others fell by reasoning.

| Option | Verdict |
|---|---|
| A second barrier on each table: a check, a foreign key, row security | [Its exclusive lock stalled commits](../a-check-on-each-closed-table.md). It also goes with a dropped table, and a new one has none |
| An object of Tidemark's that makes `DROP TABLE` fail | `CASCADE` and a rename pass it, and it would break `pg_restore --clean` |
| Default privileges that give the owner nothing on a new table | They would close every new table, also those outside the migration, and a `GRANT` undoes them |
| An administrator makes the event triggers once | They would be in every dump of the live side, [which then only a superuser can restore](../the-owners-backup-stopped.md). Their functions do not exist before `start` |
| **An administrator installs a function that makes and drops them** | Chosen. They are the same four triggers, at the same moments, as a superuser's. The pause gets no work for each table |

The function is `_tidemarkadmin.set_event_trigger`. It takes only names that begin with `tidemark_fence_`, and functions of `_tidemark`. Tidemark calls it only if superusers own it and its schema, since a restore with `--no-owner` hands it to somebody else.
The schema's name has no second underscore, or every release would take it for a finished wave's state.

Without event triggers the right result cannot be had, so that setup is now the risk `event_triggers`. It is refused only where a fenced user owns a table or its schema, or may create in that schema.
Elsewhere only an administrator's DDL can open a table, and no fence binds an administrator. The application can still write to a table that an administrator has just made again and granted, so `check` warns there.
No catalog says whom a managed service lets make event triggers. So the probe makes one on an event that does not exist, and reads which error comes first. That was run only on stock servers.

**Two more gaps, found by reading.** The triggers' functions now run as a user who is no superuser.

- It cannot close a table whose owner's role it lacks, as when a deploy's own login makes the table. Such a table was passed over. Its `CREATE` is now refused, with the `GRANT` that allows it. A superuser's is still passed over, since a restore names the owner next.
- `is_superuser` describes the session, so under an administrator's DDL the user was not lent its rights on the new table. The role is asked now.

**A new member of `pg_read_all_data`** can still dump a closed table, and that is PostgreSQL's own. `TestNothingStandsBetweenANewMemberOfReadAllDataAndADump` shows it with no Tidemark: a plain user cannot take the role, no event trigger sees an administrator give it, no `REVOKE` counts, and `COPY` has no plan.
Row security is the one thing that stops it. The same run shows that it also stops the dump of a user whom the policy allows, so the readers' backups, and that `BYPASSRLS` passes it. It [had been built and undone](../postgres-closed-to-everyone.md) for such reasons.
The user reads only what an administrator has just allowed it to. Nothing reports such a member while the target is live.

**Tests.** `deputy_test.go` has the former known bugs and the refusal. The tests of the event triggers run as both kinds of user.

**Cost.** One more step in the setup, and a schema that the administrator drops afterwards. The migration's user can have its own code run at anybody's DDL in that database, a superuser's included, as it already could at a query of a migrated table.

**A warning was not enough.** Where only an administrator could remake a table, the application's write to it could still be lost. That setup now starts, since nothing is at risk while PostgreSQL is live, and its cutover is refused like the others'.

**The triggers undid a reopening by hand.** Once every rig had them, `TestSourceThatIsReopenedByHandHasItsWritesOnRecord` failed each time. When an administrator ran `restore_privileges`, the trigger on `GRANT` took each right back, and dropping the schema then lost their record.
That function now drops the triggers first.

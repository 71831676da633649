# The owner's `pg_dump` stopped at `start`

**Found by** a tester with real schemas (a model).

**How it showed.** On the live side, `pg_dump` by anyone but a superuser failed with "permission denied for schema _tidemark". Without that schema the dump did not restore, since each table's triggers name it. Nothing said so.

**Causes.** There were three, and each showed only once the one before it was gone or from reading.

1. `pg_dump` reads every table and sequence, and nobody else had a right in the schema.
2. Where the migration's user was a superuser, the dump had the fence's event triggers, which only a superuser can restore.
3. Where it was not, `_tidemark.grants` named that user as a `regrole`, so the dump did not restore on a server without it, even with `--no-owner --no-acl`.

| Option | Outcome |
|---|---|
| Grant the schema to the database's owner | Leaves out a backup role that has grants of its own |
| Grant it to each role that can read all the tables | Needs a keeper, and each grant makes a later `DROP ROLE` fail |
| **Grant it to `PUBLIC`** | Chosen. Every function there has its caller's rights or is a trigger's, and nobody else may write |
| Default privileges, for tables that are added later | They are in the dump, and fail in a restore by another user |
| Hide the objects from dumps, as members of an extension | Needs an extension's owner, and a restored closed side would come back open |
| Add the triggers only for a switch | It would also mend `pg_dump -t`, at a lock on each table around each switch |

Only the chosen one was built. Two tables hold keys of the closed side's rows, `doubts` and `deletions`. They are kept from `PUBLIC` while the side is closed, and are emptied when it opens or retires.

The event triggers now exist from a freeze to the opening or the end. After `finish`, row security does their work. A loan to the migration's own user has no grantee.

**What that broke.** From reading: a dump of the live side has no event triggers, so `pg_restore --clean` of it over a closed side would not drop them. They would keep their functions from being dropped, and then fire while the state's tables were gone.
So they now remove themselves when a constraint of `_tidemark` is dropped, which such a restore does first. `TestEventTriggersGiveWayToADumpOfTheLiveSide` covers that.

**A wrong guess.** `pg_restore --clean -N _tidemark` still tries to drop the schema. The owner has to name its own schemas with `-n`.

**Tests.** `TestOwnersToolsWorkThroughoutAMigration`, `TestUpgradeLetsTheOwnerDumpAgain`, `TestStateThatOthersCanReadTakesNoChangeOfTheirs`, `TestOwnersRestoreOfTheLiveSourceIsNoticed`.

**What is left.**

- A closed table refuses a fenced user's dump, as it must. From a cutover on, that job has to leave the table out, or run as a reader.
- The state names tables as `regclass`, so that a restored dump still means the same. A dump that leaves a migrated table out with `-T`, and keeps the schema, restores with errors in the state's tables.
  One that takes a table and not the schema restores with errors for its triggers. All the user's rows are restored unless errors are fatal.
  Plain numbers would cure the first, and need a step that maps them after each restore, before the fence is next read. That was not built.

**Cost.** Every user can read the migration's id, step, tables and positions. A close and an opening each change a few grants, and make or drop four event triggers.

## What a tester (a model) then saw through the open schema

A user with no right to any table could change nothing, and read no key in the state's tables. Keys showed in two other ways.

| Leak | Cause | Fix |
|---|---|---|
| After a rollback, and for good after `finish`, every user saw card numbers in `pg_stats` | `ANALYZE` had sampled `doubts` and `sequence_marks` while they were private. Statistics outlast the rows, since `ANALYZE` of an empty table leaves them, and the view shows them to whoever may read the table now | The columns that hold keys get no statistics. The upgrade drops the old ones by giving each column its own type again, which works on 15 too |
| While the side was closed, a reader of one table saw the keys of all, and so did a database's owner with no right to any | The grant went by the role alone | It needs a right to every row of every migrated table, which a whole dump needs anyway. That is judged when the fence moves |

Row security would also hide the statistics, but `pg_dump` refuses a table that has it.
Tests: `TestClosedSidesKeysAreShownOnlyToThoseWhoMayReadEveryTable`, `TestUpgradeForgetsTheStatisticsOfKeys`.

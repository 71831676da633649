# A table that was made again after a cutover had no fence

**Found by** the tester of schema changes (a model).

**How it showed.** After a cutover a table was renamed and made again with another column type. The new one read as empty and acknowledged inserts, which `recopy` then deleted.

**Cause.** The fence holds tables by number, and took in only those that fit the plan. A table that did not fit was halted, and passed over.

**Fix.** The chore that keeps a closed side closed now fences and publishes whatever table has a planned name: also one with no key, or an unlogged one, which is fenced and not published.
The table that was renamed away stays closed, since it holds stale rows of a live table.

**Test.** `TestTableThatTakesAPlannedNameIsClosed`.

**Within its own transaction.** The new table was open until the chore saw it, in about a second, and so were reads of a new partition. Where event triggers can be made, one now publishes and guards it at once, and revokes its grants.
Its write trigger has the table's number in its name, since `pg_restore` of a closed table goes on to make `tidemark_fence` itself. A dropped table's name is forgotten when it leaves the plan, or the next table of that name would be closed.
The tests are `TestEventTriggersCloseANewTableInItsOwnTransaction`, `TestEventTriggersLetAClosedTableBeRestored` and `TestEventTriggersSpareANameThatHasLeftThePlan`.

**What is left.** Without event triggers that second remains, [as for a disabled trigger](an-insert-past-a-disabled-trigger.md).

**Cost.** One query on a closed side when its catalogs change.

## The event triggers trusted temporary tables

Reading the new one again showed a hole that the two older ones had in every release with them. They run with a superuser's rights under `search_path = pg_catalog`, and the server then looks in the session's temporary schema first.
A temporary table named `pg_roles` was read in the catalog's place. So an owner could mislead them and, from reading, have a view's function run with those rights. The path now ends with `pg_temp`.
`TestEventTriggersTakeNoTemporaryTableForACatalog` failed before.

Those that v0.4.0 left after `finish` go as soon as a later release opens that migration, or starts another in that database: `TestEventTriggersThatAnEarlierReleaseLeftAreDropped` passed with no change. Elsewhere only the administrator can drop them.

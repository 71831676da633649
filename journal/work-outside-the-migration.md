# Two stalls of work that is not migrated

**Found by** a reading of the docs' caveats (by a model).

**How it showed.** A rollback ends a writer's cursors and transactions on other collections. A table that loses its key refuses updates for up to 3 s.

**Cause.** A freeze kills the writers' sessions, because a listing of operations can miss one, and MongoDB kills by user and not by collection. PostgreSQL refuses to update a published table with no replica identity.

**Fix.** None; both are open, and neither was tried in code. Sparing sessions would rest a rollback's safety on that listing. Only an event trigger could unpublish a table within its own transaction. That needs a superuser, and would force a new copy of a table whose key is dropped and made again in one transaction.

**Test.** `TestARollbackSparesACursorOutsideTheMigration` and `TestATableThatHasJustLostItsKeyTakesAnUpdate` are expected to fail.

**Cost.** None.

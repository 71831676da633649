# A rollback before an old unique index had gone wedged the migration

**Found by** the tester of the core and connectors (a model).

**How it showed.** A `NOT NULL UNIQUE` column was dropped after the cutover, and the operator rolled back while MongoDB still had its index. The edit that removes the field failed on the second null for good, and replay was refused every new row but one.

**Cause.** The old index went only when its table's turn came to be built, and a table has no turn while it is being edited.

**Fix.** A dropped column's index now goes in the revision. A rule that awaits its successor can still outlive a rollback, so each round of builds also begins by dropping a standby's old indexes, whatever their tables are waiting for.

**Test.** `TestRollbackEndsARuleThatAwaitedItsSuccessor`.

**Cost.** A few calls for each table whose indexes have changed.

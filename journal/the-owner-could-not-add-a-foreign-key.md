# The owner could not add or widen a foreign key of a closed table

**Found by** the tester of PostgreSQL (a model).

**How it showed.** After a cutover, `ADD COLUMN … REFERENCES` with `CREATE INDEX` in one transaction got 42501. So did widening a key that a foreign key refers to.

**Cause.** The read guard tells a query from an index build by the locks that the transaction holds, and the foreign key had taken a query's. The server also checks a foreign key by real queries, with the owner's rights, which the fence has revoked.

**Fix.** An event trigger lends the owner the columns of the tables concerned for the length of such a statement, and marks the session by a setting that no fenced user may change. Under that mark the guard passes the table that is being altered, and a foreign key's check. A default that reads another closed table is still refused.
Passing whoever holds a strong lock would have opened `LOCK TABLE` and a `SELECT`.

**What is left.** Without event triggers, and so after `finish`, these changes are still refused: `TestOwnerAddsAForeignKeyWithoutEventTriggers` is expected to fail.

**Cost.** Two more event triggers on a closed side. Such changes take turns with each other and with a `GRANT`.

**Test.** `TestOwnerChangesForeignKeysOfClosedTables`.

The tester of this fix (a model) found that `DETACH PARTITION … CONCURRENTLY` commits half way, and so kept the loan. It gets none now: `TestStatementThatCommitsHalfWayLeavesTheOwnerNoLoan`.

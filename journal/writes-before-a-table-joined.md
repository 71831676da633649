# Writes to a table made after the cutover were called foreign

**Found by** the tester of the built-in engines (a model).

**Cause.** After a rollback, replay reads what the source took on standby. A table that had joined meanwhile counted as fenced all along.

**Fix.** The state keeps the source's positions at which a table joined. Earlier writes to it are not foreign.

**Test.** `TestWritesFromBeforeATableJoinedAreNotForeign`.

**Cost.** One position for each stream and joined table.

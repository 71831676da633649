# Another tool's publication halted the way back

**Found by** the tester who worked from public reports (a model).

**How it showed.** An append-only table was in a publication with a row filter. Its first insert on MongoDB halted replay.

**Cause.** PostgreSQL refuses any statement that could update such a table, and replay's inserts all could.

**Fix.** After that refusal, replay inserts the rows that are new and passes over those that are already as they should be. A real update or delete blocks the rollback by its key.

**Cost.** Each batch with such a table is tried whole and then by parts.

**Test.** `TestTableThatAnotherPublicationKeepsFromUpdatesTakesReplaysInserts`.

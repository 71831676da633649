# A leader that was paused in `abort` stopped the gateway for 10 s

**Found by** the tester of the operator's tools (a model).

**How it showed.** The leader was paused between `DROP SCHEMA _tidemark CASCADE` and its commit. The gateway's writes to the live PostgreSQL waited for 10.1 s.

**Cause.** The transaction held the schema's locks over a round trip, until the session's idle timeout.

**Fix.** The check of the migration's id and the drop are one statement, which commits with no further word from the client.

**Test.** `TestProcessThatIsPausedAsItDropsTheSchemaHoldsNoLock`.

**Cost.** None.

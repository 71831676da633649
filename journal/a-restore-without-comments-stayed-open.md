# A source that was restored without comments stayed open

**Found by** the tester of the operator's tools (a model).

**How it showed.** With MongoDB live, PostgreSQL was restored with `pg_restore --no-comments`. Both sides took payments, and `recopy` said that the state's format was unknown.

**Cause.** The format was only in the schema's comment, and a missing one was taken for a later release's.

**Fix.** A function of the schema has the format too. A state with neither is of an earlier format, and is upgraded.

**Test.** `TestStateThatIsRestoredWithoutCommentsIsClosed`.

**Cost.** None.

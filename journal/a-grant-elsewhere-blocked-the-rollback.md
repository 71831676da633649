# A grant in another schema blocked the rollback

**Found by** the tester of the fixes to PostgreSQL's grants (a model). Those fixes had caused it.

**How it showed.** An open transaction had run `GRANT … ON ALL TABLES IN SCHEMA` for a schema with no migrated table. The rollback was refused until it ended.

**Cause.** The event trigger took the word `tables` for every closed table, and so locked the migration's row.

**Fix.** That word covers only the schemas that the statement names.

**What is left.** From reading, an open `GRANT` on a closed table itself can hold up the rehearsal in the same way.

**Test.** `TestGrantOnAllTablesOfAnotherSchemaMentionsNoClosedTable`.

**Cost.** None.

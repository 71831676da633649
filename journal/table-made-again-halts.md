# A restore from a dump wiped the target's copy

Found by the tester of the operator's tools (a model).

**How it showed.** `pg_restore --clean` of the live database started a new copy, unasked. That removed the only copy of the 50 rows written since the dump.

**Cause.** The plan knew a table by its name. The OID was only part of the revision's digest, so a table that was made again looked like one that was rewritten.

**Fix.** The plan stores each table's identity, and another identity under a planned name halts the table.
After a cutover its columns are paired by name, since the numbers are another table's.

**Test.** `TestTableThatIsMadeAgainLeavesTheTargetItsCopy`. Three steps of `TestNoChangeOfSchemaSlipsThroughACutover` expected the unasked copy, and now expect the halt.

**Cost.** Swapping in a rebuilt table needs a `recopy`. An earlier plan gains the identities at the first look at the catalog, as one followed change with no copy or sweep.

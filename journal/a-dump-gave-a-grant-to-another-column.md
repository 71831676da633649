# After a dump, a rollback granted another column

**Found by** the tester of the operator's tools (a model).

**How it showed.** The closed PostgreSQL was restored from `pg_dump`, and `recopy` and `rollback` followed. A user who had been granted `name` could read `ssn` in its place.
The test for it showed worse: a user whose column had been the last could read the whole table.

**Cause.** What the fence has revoked is recorded by the column's number, and a dump closes the gaps that dropped columns have left. A number that no column had was taken for a grant on the table.

**Fix.** The record also has the column's name, which is noted again after each change to the catalogs. Once the table has another oid, or fewer gaps, the number is looked up by that name. A column that is not found gets no grant.
The name alone would not do, since columns are renamed on a closed side too.

**Test.** `TestColumnsKeepTheirGrantsThroughADump`. The first fix failed it: names were noted only when there was a grant to revoke.

**The second fix blocked switches,** as the tester of the fixes for restores (a model) found. It read all of a table's columns for each grant, so with 12,000 grants on columns every cutover ran out of time.
It now reads each table twice: `TestFollowingGrantedColumnsReadsEachAFewTimes`.

**What is left.** The fence's event trigger notes a new name within the rename's own transaction. Without event triggers, a dump that is taken after a column's rename, and before Tidemark has seen that, has the old name. That grant is then not given back, unless another column has taken the name.

**Cost.** Two more statements in a switch's pause, and after each change to a closed side's catalogs.

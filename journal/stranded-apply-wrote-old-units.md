# `stranded --apply` wrote old units over a converted column

**Found by** a tester of the operator's tools (a model).

**How it showed.** While MongoDB was away, `ALTER COLUMN bal TYPE bigint USING bal * 100` rewrote a table. The stranded key was listed as `unchanged`, and `--apply` turned a balance of 70000 into 705.

**Cause.** A key counted as unchanged if the source's log did not have it. A rewrite is in no log, and the schema is not followed until the target has rejoined.

**Fix.** `schema.Altered` compares the catalog with the plan, and needs only the source. The keys of a table whose files or partitions have changed are `unknown` when the list is made.

The report had only that half. A conversion after the list is made passes the rows' digests wherever it leaves the value alone, as with a balance of 0, and for every insert. So `--apply` compares the catalog too. Once the leader has followed the change, the catalog and the plan agree again. So each write in the list also has a sum of its table's files, which must still be the plan's.

The tester of this fix (a model) found two faults in it. Columns that had swapped names, or one that was replaced by a new one of its name, passed until the leader had followed that. They now count as altered. And the first form kept the last job's number in the list, which a list of v0.7.0 lacks, so it held back every table that had joined late. The second held back any table that had been copied again since the source opened. The whole suite showed that a family is copied again for a mere renamed field. A list of v0.7.0 has no sum of files, so it is safe only from a conversion that the leader has yet to follow.

**Cost.** One reading of the catalog for each page of the list. `VACUUM FULL`, a `TRUNCATE` or a partition with rows also holds a table's transactions back. A conversion by `UPDATE` still cannot be told from other writes: it marks the existing keys as changed, but not a stranded insert.

**Test.** `TestStrandedWritesAreListedAndHeldBackWhereTheSourceHasMovedOn` converts one table before the list and one after, and applies before and after the leader has followed that.

# A rollback left generated columns stale beside a new column

Found by the tester of the operator's tools (a model), in the fix of [sweeps-that-repaired-unasked.md](sweeps-that-repaired-unasked.md).

**How it showed.** A table with a generated column got a column with a default after the cutover. After the rollback every row that had been written was drift, until the operator ran `repair`.

**Cause.** The rollback's sweep may mend the generated columns, and the one after the edit the new column. The edit came between, so the first mended nothing, and the second was not allowed to.

**Fix.** The sweep for a change of schema may also mend whatever the table's unfinished jobs may.

**Test.** `TestRollbackMendsGeneratedColumnsBesideANewColumn`.

**Cost.** None.

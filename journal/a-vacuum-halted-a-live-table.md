# `VACUUM FULL` halted a live table

**Found by** the tester of PostgreSQL (a model). For a partition it was a known issue.

**How it showed.** After a cutover, `VACUUM FULL` halted a table as rewritten, which blocked the rollback. It took a partition, a table that had once been widened, or one with a column that had ever been added with a default.

**Cause.** A new file beside any change to the columns' catalog rows counted as `ALTER … USING`. That mark was never cleared after a widening, and `VACUUM FULL` itself updates the row of a column that was added with a default. Any new file of a partition counted as a truncation.

**Fix.** Under a live target such a table is swept, and any difference is drift. It halts at once only if a column has a new type, or was altered by the transaction that rebuilt the indexes, which a `VACUUM FULL` never shares.
That sign only chooses between a halt and a sweep, so nothing is lost if a later `ALTER` hides it.

**Not chosen.** Comparing a sample before following. Under writes, or with replay behind, it would halt healthy tables.

**Cost.** The sweep, during which a rollback is refused. A conversion that hides its sign is reported as drift where it used to halt. Before a cutover such a table is still copied again.

**What is left.** A `VACUUM FULL` within seconds of a longer `varchar`, or of a new column whose default is no constant or has been dropped, still halts the table.

**Tests.** `TestRewriteThatChangesNoRowHaltsNoLiveTable` and `TestVacuumFullOfAPartitionHaltsNothing`.

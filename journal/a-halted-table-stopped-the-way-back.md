# One halted table stopped the way back for all

Found by the tester of schema changes (a model).

**How it showed.** After a cutover, a table with an excluded column halted over a change of type. Once the workers were restarted, no table was replayed.

**Cause.** Each batch described every table with an excluded column, even with no row of it. A running worker had the old description at hand, and a new one could get none.

**Fix.** Only the tables that a batch writes are described.

**Test.** `TestHaltedTableWithAnExcludedColumnLeavesTheOthersRunningAfterARestart`.

**Cost.** None.

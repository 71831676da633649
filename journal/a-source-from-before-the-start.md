# A source that was restored to before a `start` stayed open

**Found by** the tester of the operator's tools (a model).

**How it showed.** After a cutover the closed PostgreSQL went back to a backup from before `start`. If a column or a table had been added since, it was never closed again, and acknowledged writes that nobody read.
In a second wave, a backup from before the first wave left that wave's tables open for good, although `recopy` and `verify` passed.

**Cause.** Closing it began with `Prepare`, which refuses tables that differ from the plan. And an earlier wave was ended again only on a store that had its fence.

**Fix.** The source is prepared with its tables as they now are. Before that, the moved tables that are open are prepared and retired in an earlier wave's name, so that a try which is cut off leaves a fence that the next one ends.

**Tests.** `TestSourceThatIsRestoredToBeforeItsStartAndItsSchemaIsClosedAgain`, `TestSourceThatIsRestoredToBeforeTheFirstWaveHasThatClosedAgain`.

**Cost.** A moved table that was reopened on purpose is closed again by such a restore during a later wave.

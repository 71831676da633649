# A source that was restored to before a `start` stayed open

**Found by** the tester of the operator's tools (a model).

**How it showed.** After a cutover the closed PostgreSQL went back to a backup from before `start`. If a column or a table had been added since, it was never closed again, and acknowledged writes that nobody read.
In a second wave, a backup from before the first wave left that wave's tables open for good, although `recopy` and `verify` passed.

**Cause.** Closing it began with `Prepare`, which refuses tables that differ from the plan. And an earlier wave was ended again only on a store that had its fence.

**Fix.** The source is prepared with its tables as they now are. Before that, the moved tables that are open are prepared and retired in an earlier wave's name, so that a try which is cut off leaves a fence that the next one ends.

**Tests.** `TestSourceThatIsRestoredToBeforeItsStartAndItsSchemaIsClosedAgain`, `TestSourceThatIsRestoredToBeforeTheFirstWaveHasThatClosedAgain`.

**Cost.** `start` describes the moved tables on the source once.

**What the tester of this fix (a model) found.** It closed every table with a moved one's name, also one that had been reopened or was another database's. The plan now notes which of them the source did not have open at `start`, and only those are closed.
And in a third wave it stalled, since it used the first wave's name, which the backup had ended. It uses the last wave's.
Tests: `TestReopenedTableStaysOnTheSourceThroughALaterWavesRestore`, `TestRestoreIntoTheFirstWaveClosesTheSecondToo`.

A moved table that the backup has with no key or another owner has [an entry of its own](a-moved-table-restored-unfit.md).

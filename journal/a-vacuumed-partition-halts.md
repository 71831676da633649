# `VACUUM FULL` of a partition halted its table after a cutover

**Found by** the tester of clients' records (a model).

**How it showed.** With MongoDB live and no other change, the table halted as rewritten, and a rollback was refused until `recopy`. The manual said that a `VACUUM` does nothing. No row was lost.

**Cause.** A partition's `TRUNCATE` is not in the log, which gives a partitioned table as one. So a partition that had a new file counted as truncated, and `VACUUM FULL` gives it one too. The catalog does not tell the two apart.

**Why it first stayed open.** A trigger could note a `TRUNCATE`, but a new partition has none at first, and a missed one would keep deleted rows.

**Fix.** The fence's own trigger notes it, and the absence of a note counts only with proof that the trigger was there. Each partition has a witness: the versions of its trigger and columns, and the number of its last truncation.
A new file under the same witness stands for the earlier file in the table's revision. So revisions that an earlier release stored stay the same, and a partition with no trigger, or one that was disabled meanwhile, is treated as before.

| Option | Why not |
|---|---|
| A trigger of its own | Each partition of a running migration would need another lock |
| A counter in the partition's row of the state | The application's transaction would lock a row that Tidemark updates, or fail on it under REPEATABLE READ. Notes are only inserted |
| A function that the guard calls with its owner's rights | Anyone could call it, and halt a table. The guard itself has those rights, and calls it |

**A wrong guess.** The test first failed after a cutover. A freeze that mends a trigger changes the witness, and only the next look accepts that. A real switch is rehearsed first, which does both.

**Tests.** `TestVacuumFullOfAPartitionHaltsNothing`, `TestNewFileOfAPartitionCountsOnlyIfItMayHaveOtherRows`, `TestUpgradeKeepsTheRevisionOfATableWithAVacuumedPartition`.

**What is left.** A `VACUUM FULL` within seconds of a change to the columns or the trigger still counts as a rewrite. From reading, a `TRUNCATE` that is uncommitted while the state is upgraded has no note and passes for a vacuum. The next sweep reports its rows.

**Cost.** In three pairs of runs of `BenchmarkGuards` on a busy machine, the fence added 2.1, 2.0 and 2.3 µs to a prepared write of 13 µs, against -0.1, 2.5 and 2.0 µs without the note.

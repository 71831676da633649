# The way back broke deferrable constraints

**Found by** the tester of the core (a model).

**How it showed.** Two documents got one value of a `UNIQUE DEFERRABLE` column at about the same time. Both rows reached PostgreSQL, `verify --full` and `rollback` exited 0, and `REINDEX` failed.
A deferrable unique or exclusion constraint that a partition had of its own needed no race.

**Cause.** The server enforces these by a trigger, which the replica role skips. Replay's own check could not see another lane's uncommitted row, and knew only the constraints of the table itself.

**Fix.** The check now covers every partition's constraints, with their operators, expressions and conditions. Lanes take a lock for the table from their first check to their commit.
The constraints are read with the table's other rules, so one that is added during a migration counts from the next batch.

**Tests.** `TestLanesDoNotBothTakeOneValueOfADeferrableConstraint`, `TestDeferrableConstraintCountsFromTheNextBatch` and `TestDeferrableConstraintsOfAPartitionAreChecked`.

**Cost.** On such a table, lanes commit one after another, and each batch has a query for each constraint. For a constraint of one hash partition, that query reads the others in full.
A lane that waits 50 ms for its turn tries again. With six such tables and 1,000 inserts a second, on a loaded machine, replay stayed about 0.4 s behind, where it had been under 0.1 s, and the server logged about 1,300 lock timeouts in 20 s.

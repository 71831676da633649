# The tests that had been made easier, run as they were

**Found by** the review of the tests (a model), which listed seven that were eased after they had failed.

Each was run in its hard form on a machine of 32 cores with a load of 20 to 60. None failed.

| Test | Hard form | Runs |
|---|---|---|
| The drill on PostgreSQL and a sharded MongoDB | `-rate 100`, with a frozen primary and config server in rollbacks | 1 |
| pgbench | `-pgbench-scale 4` | 1 |
| The MongoDB connector's package | 50 s for each test | 1 |
| The balancer | MongoDB's own limit on a move's wait for a lock | 2 |
| Transfers under a partition | A fixed time for all payments | 3 |
| Excluded columns on the way back | No gap in a sequence | 2 |
| Those of changes to the schema that had leaned on it | No dry run before a switch | 2 |

So no bug was shown, and so few runs do not show that there is none. The suite keeps the easier forms. Each hard form depends on the machine's speed or on a race that no promise settles, and the commit that eased it says which.

**A test that failed now and then** was found on the way. The PostgreSQL connector's tests share a server with 200 slots, and none dropped its own. With more than 200 tests, a late one found none free. Each now drops its slots.

Three new tests failed in full runs, by faults of their own. A worker could read a collection's drop before it heard of a pause, which words a refusal otherwise; the test now stops the workers. A second router had not heard of a move, and MongoDB failed its write
once the shard was gone; every router is now told. And a closed pipe gives either of two errors. With 48 clusters starting at once, a cutover is given up for lack of a core, so the suite needs a machine to itself.

Shutting the collections broke two more, by chance. The example did not retry the new error 121, which [a rollback's pause gave](a-collection-was-shut-ahead-of-the-roles.md), and the drill's administrator did not bypass it when a run ended on the source.

Two more failed by chance on a loaded machine, by faults of their own. `TestIndexBuildHoldsUpNeitherAFreezeNorAnOpening` held a build at a fail point where MongoDB cannot call it off, and passed only if the opening came first.
It now waits until the build is held, at a point where it can. And `pg_restore --clean` of a whole database can deadlock with any session that reads two of its tables, so the tests run it again if it was the one given up.

The drills of upgrades failed in three runs of the suite that had other work beside them, at load averages of 270 to 430. Their switches were given up or they never got ready, and no check of an answer failed.
`scripts/test` now runs them alone, and more of `test/realdb` at once. Whether the fixes have made the drills need more of the machine is not known. No test's limits, timing or workload changed.

**Run again after v0.5.0's fixes,** beside other work. The drill at `-rate 100`, pgbench at scale 4, the MongoDB connector's package at 50 s a test, and the excluded columns with no gap each passed once, and the balancer three times.
The transfers' fixed time was not put back. On three cores, where it asks for six, pgbench at scale 4 failed: replay was 54 s behind, and the copy waits for replay.

59 tests of schema changes and switches also ran on those three cores with no dry run and no barrier before a switch, and 57 passed. One cutover found a new partition in its own look at the schema, and was rightly refused until that had been swept.
The balancer's was refused before its pause, because setting the validators ran out of time. Neither lost or delayed a write, so the suite keeps its forms.

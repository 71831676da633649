# Replay to a table of 1,100 partitions used up PostgreSQL's locks

**Found by** the trial of public bug reports (a model).

**How it showed.** After a cutover, with 1,100 partitions of four indexes each and default settings, the server logged "out of shared memory" (53200) 969 times in 25 s. Replay got through by trying again.
With two indexes it did not show.

**Cause.** A statement that is given a list of keys locks every partition and index. Eight lanes and their read-backs did that at once.

**Fix.** Where one worker's connections together would pass the server's room for locks, they take turns by an advisory lock, which holds across workers. The same load then gives no further error.
A turn comes after the lane's cursor, so that a paused owner is ended as before. One that is not had in 5 s is done without.

**The first version took turns wherever the sums said so.** The tester of this fix (a model) found that a table of two indexes, which had never run out, could then not be rolled back under 90 updates a second. The second version began them only once a worker had had 53200.

**Waiting for a 53200 let the application have it too.** The tester of the core (a model) saw 17 of 144,569 writes to a live table fail, anew after each revision of the plan.
So turns begin at once again, within the room for holders that the server sets aside, twice its promised locks. After a 53200 they keep to a quarter of that.
The table of two indexes is then 1.1 to 2.7 s behind, where it was 0.3 s with no turns, and rolled back in 2 of 2 runs.

**Naming the partitions was built and undone.** Each statement also listed its keys' values of the partition columns, so that the planner left out the other partitions, and the lag was 0.1 s.
The tester of that change (a model) found that the planner, seeing a day that its statistics lack, scanned all of that day's rows for each key. The lag then grew without bound.

**The turns then refused a rollback that v0.3.0 made.** The tester of the last fixes (a model) ran 300 updates a second on the table of two indexes. With its three turns the lag was 2.1 to 3.7 s, and 1.3 to 2.0 s in a later run.
A lane waited for a turn that it picked at random, while others were free. And the server has more room than was assumed. On PostgreSQL 18, sessions that each took the same half of the promised locks got
5.5 times that promise by default, 9 times with 40 connections of 32 locks, and 4 times with 400 connections. So a statement now takes any free turn, and the turns use three times the promise.
Both together gave a lag of 0.5 to 1.1 s, a rollback in 2 of 2 runs, and no 53200. v0.3.0, with no turns, had 0.3 s.

The tester of that change (a model) had eleven sessions of the application query another table of 1,100 partitions meanwhile, and one query failed with 53200 in 2 of 2 runs.
Going back to twice the promise was tried: queries still failed in 1 of 2 runs, and the rollback was refused in 2 of 2. So three stays, and such a server needs a larger `max_locks_per_transaction`.

Keeping to the promise itself was tried too. The application then had its room, but `TestStatementWaitsForNoTurnWhileTheServerHasRoomForIt` failed. That gives fewer turns than the setting that refused the rollbacks, so it was dropped.

**Tests.** `TestStatementWaitsForNoTurnWhileTheServerHasRoomForIt`, `TestLanesOfATableWithManyPartitionsLeaveTheServerRoomForLocks` and `TestLookupThatFindsNoRoomForLocksStartsTheTurns`.

**Cost.** Fewer lanes write such a table at once, so the way back lags more, and a heavier load may keep a rollback from being accepted. A larger `max_locks_per_transaction` gives more turns.

**The cutover now asks for the room.** No share of too small a promise serves both the way back and the application. So `check` computes the setting at which the promise holds four turns at the largest table, or all partitioned tables at once, and a cutover waits for it.
Turns then keep to the promise. Four is close to the five that gave a lag of 0.5 to 1.1 s above, and was not measured by itself. Where the risk is accepted, or the cutover was an earlier release's, turns are as before.
`TestTurnsLeaveTheApplicationAllButThePromisedLocks` follows the advice, and fails with 53200 if turns still take three times the new promise.

**Not covered.** The gateway's statements take no turn, and a batch of hundreds of plain tables may still take three times the promise.

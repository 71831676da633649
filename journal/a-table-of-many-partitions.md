# Replay to a table of 1,100 partitions used up PostgreSQL's locks

**Found by** the trial of public bug reports (a model).

**How it showed.** After a cutover, with 1,100 partitions of four indexes each and default settings, the server logged "out of shared memory" (53200) 969 times in 25 s. Replay got through by trying again.
With two indexes it did not show.

**Cause.** A statement that is given a list of keys locks every partition and index. Eight lanes and their read-backs did that at once.

**Fix.** Where one worker's connections together would pass the server's room for locks, they take turns by an advisory lock, which holds across workers. The same load then gives no further error.
A turn comes after the lane's cursor, so that a paused owner is ended as before. One that is not had in 5 s is done without.

**The first version took turns wherever the sums said so.** The tester of this fix (a model) found that a table of two indexes, which had never run out, could then not be rolled back under 90 updates a second. Turns now begin only once a worker has had 53200.

**Tests.** `TestLanesOfATableWithManyPartitionsLeaveTheServerRoomForLocks` and `TestLookupThatFindsNoRoomForLocksStartsTheTurns`.

**Cost.** Replay of such a table is slower. After 15 s of that load it needed 11 s to be ready in one run, and over 15 s in another on a much busier machine. Before, it had needed under 10 s. A larger `max_locks_per_transaction` gives more turns.

**Not covered.** The gateway's statements take no turn. Nor do tables just under the limit, which several workers together can pass.

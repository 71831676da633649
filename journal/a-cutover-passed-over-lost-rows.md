# A cutover passed over rows that a dead node had lost

**Found by** the tester of the core (a model).

**How it showed.** A storage node with no replica lost a range to a flipped bit, and the copy passed over it. The node was killed before the cutover, which went ahead. The rows read as absent, and `verify --full` and `finish` exited 0.

**Cause.** A switch asks each node for its losses, and passed over a silent node of the live side.

**Fix.** The leader asks the live side's nodes as soon as its jobs have ended. A silent node is passed over only if it had lost nothing then. What it loses later the standby has already.

**The first try asked too late.** It asked once a second, so a node that stalled just after `ready` blocked the cutover. `TestAStorageNodeThatStallsDelaysOnlyTheSwitchThatNeedsIt` failed on that in CI.
The last job now asks before it ends.

**Not chosen.** Refusing over every silent node, which would have taken away the cutover as the escape from a dead one. Failing the scans that meet a lost range, after which the proof could not have named the lost keys.

**Test.** `TestCutoverLeavesADeadNodeOnlyIfItHadLostNoRowsAfterTheCopy`. `TestRowsLostInAnAbortedMigrationBlockTheNextOne` now waits for the finding, where it waited for a `ready` that was false.

**Cost.** One call to each unreplicated node after each job. A new leader has not heard a node that died before its term, and so refuses the switch until that node is back.

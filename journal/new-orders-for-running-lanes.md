# Running lanes take up the orders that only settle tables

## The problem

A sweep may begin only once the lanes read back every change to its tables. So it raises the generation, and waits for that on every cursor.
A worker stopped its feeds at any new generation. The log was then decoded again from the least proven position, which gave [3 to 4 s of lag](where-the-time-goes.md) at each early sweep.

| Option | Verdict |
|---|---|
| No new generation for a sweep | Nothing would show that the lanes read its tables back, so a wrong write behind the sweep could pass |
| Keep the log open, and make new lanes | The old lanes' queues and their unproven changes would have to be handed over |
| The worker compares the two states, and keeps its feeds if little differs | Every field that is added later would have to be judged there |
| **The event says that its generation only settles tables** | Chosen. The lanes' generation and their test of what is unsettled change together, in one pointer |

A lane reads the generation before its commit, and shows the batch to its follower afterwards. So whatever a stamped cursor has passed since is read back.

The feeds still start again in three cases.

- **A watch.** It has no cursor to stamp. The leader drops what it reports under old orders, and it must read that stretch again.
- **A worker that has missed a generation**, and cannot tell what that one changed.
- **A copy that spares rows**, since the lanes then also stop applying skipped deletions.

The sweep at the end of a copy is queued in the same way, so every run of the simulation takes this path. The lag has not been timed with this.

**Tests.** `TestIdleLanesStampNewOrdersAtOnceAndGoOn`, `TestTablesThatAreCopiedAheadAreSweptOnceAndSettled`, `TestReplayGoesOnFromTheCopyIntoTheSweepWithoutOpeningItsLogAgain`.

# The suite starved its own tests

**Found by** CI, which refused three hand-ins for one test each, at a load of 81 to 157 on 32 cores.

**How it showed.** In `TestShardedTargetWithMovingChunksAndAFailover` a cutover was given up, because replay did not drain in 2.5 s. The lag was 1.9 s just afterwards.
In another run all eight sharded upgrade drills stalled, at a load near 200.

**Cause.** Each rig waited for a fixed number of cores, and those numbers were right only for a rig at rest. The suite's own sums hid that, since they leave out the nodes, which detach.
These are from the kernel's counters, with one test at a time on four cores of its own:

| Rig | Asked for | Kept busy |
|---|---|---|
| A replica set, with no traffic | 1.5 | 1 to 1.8 |
| One shard, with no traffic | 2.25 | 1 to 1.8 |
| A replica set under the example's transfers, or a driver's inserts | 1.5 | 3 |
| Two shards of three members, under transfers | 3.5 | All four, for 105 s |

A switch that cannot drain in time is rightly given up, so the product did what it promises. That starvation alone caused the failure is inferred: the test passed on its four cores, and CI's logs of the nodes were not kept.

**Fix.** Replicated shards ask for three times as much for each member. Traffic starts in dozens of ways, long after a rig is admitted, so no table of weights would have stayed right.
A rig now also waits until the cores are seen to be idle, with a fifth of the machine to spare. That also follows a slower host. No test's limits, timing or workload changed.

The summary gives twelve lines of each failed test, where it gave four.

**Test.** `TestBusyCoresAreGivenOnlyToTheFirstCaller`.

**Cost.** The suite takes longer.

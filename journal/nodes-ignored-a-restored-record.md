# Running nodes ignored a control node that was put back

**Found by** the testers of the core, of the operator's tools and of the gateway (models).

**How it showed.** The control disk went back by a minute, which lost only a `pause` and its `resume`. Switches then exited 0, but gateways kept the old route and workers stood still.

**Cause.** Both number the state by etcd's revision, and drop whatever is lower than they have heard, which shuts out a deposed leader. A restore takes that number back too.

**Fix.** The state has a serial of its own: the time of the change in microseconds, and at least one more than the last. A node that reports a higher one than the store has makes the control node write the state again above it, so nothing rests on the clock.
A gateway keeps the switches and the end that it has heard of while the record lacks them.

**Why not an incarnation beside the revision.** Applications compare the route's `revision` too, and would have gone on waiting for a higher one.

**Cost.** The route's `revision` now has 16 digits. It fits a JSON number, and no 32-bit integer.

**Test.** `TestRunningNodesFollowARecordThatIsPutBack`.

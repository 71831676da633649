# A late `finish` took the next wave's stand-ins

**Found by** the tester of the operator's tools (a model).

**How it showed.** A leader was paused as it dropped the fence's roles. Another ended that `finish`, and the next wave began. The first woke and dropped `tidemark_fence.for.readWrite`, and the application had no role from then on.

**Cause.** Every migration gives its stand-ins the same names, and a `dropRole` can have no condition. The next leader took the loss for a revoke.

**Fix.** A revoke leaves the role, and a drop does not. So where a stand-in itself is gone, the leader makes it again, and grants it to the users whom its record names.

**Test.** `TestRevokeOnALiveSideHolds/*/AndALateDropIsNoRevoke`.

**Cost.** The users lack that role until the leader's next look, within a second. Dropping a stand-in by hand no longer takes it from anybody.

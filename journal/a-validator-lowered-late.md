# A recopy that lost to a cutover took the validator away

**Found by** the design review (a model). In about one race of 17 between `recopy` and `cutover`, the live side had no validator.

**Cause.** `Reshape` read that the side was a standby, and lowered the validator after the cutover had raised it. A late index build could do the same.

**Fix.** A standby keeps a full validator that fits its table's present definition, so the race has nothing to lower. Each `collMod` first confirms that the plan and the fence are as they were read.
MongoDB cannot make the command itself conditional, so one that is paused between that look and the server still lands. For that case the leader compares a live side's validators with the plan every 3 s, and sets them right.

**Not chosen.** A `collMod` that also names an index fails if the index is gone, which would make a true fence. It needs an index on every collection that serves nothing else.

**Tests.** `TestWorkUnderAnOldPlan/LowersNoValidator`, and the end of `TestLiveTargetKeepsARuleWhileItsIndexChanges`.

**Cost.** A listing of the collections every 3 s while MongoDB is live. A copy after a rollback or a dry run goes through the validator.

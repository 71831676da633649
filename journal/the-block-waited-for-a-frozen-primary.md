# The write block waited for a frozen primary

**Found by** the developers (models). [Lifting the block after the decision](the-block-went-before-the-decision.md) had made it worse.

**How it showed.** A shard's primary froze within a change of [the block](the-write-block.md). The shard elected another, which refused plain drivers on the live side until the frozen process woke or was killed.

**Cause.** The config servers' request to that member has no time limit, and a later command only joins it. We had held that nothing could make them give up.

**Fix.** `killOp` of the thread that waits does, and they then ask the new primary. In one run by hand the block was gone 0.4 s later. No router passes that command on, so Tidemark logs in to the config servers' primary.
It does so once a change has taken a second and every shard has a primary.

**Cost.** None while changes are quick. A change of a cluster parameter that is under way just then may be interrupted too.

**What is left.** Where the control nodes cannot reach the config servers, the frozen process must still be killed.

**Test.** `TestCutoverGoesPastAShardsPrimaryThatFrozeWithinAChangeOfTheBlock`.

# The write block went before a sharded cutover was decided

**Found by** the developers (models), who had left it as a known issue.

**How it showed.** A user who had just been made wrote to a sharded MongoDB in a cutover's pause. The cutover was given up, and the acknowledged write stayed behind.

**Cause.** [The block](the-write-block.md) was lifted at the seal, so that a shard which could not lift it would have the cutover given up.

**Fix.** The opening lifts it, as on a replica set. The seal still hears from every shard last of all.
Under `fence: gateway` it at first stayed at the seal, because plain drivers follow the stored fence there, and would meet the block. That left the same loss. The opening now lifts it before it stores the fence.

**Cost.** A stall in place of a loss. If a shard loses its primary after the seal, plain drivers get error 371 until the leader has lifted the block. The gateway serves meanwhile.

**Test.** `TestNewUserCannotWriteInAShardedCutoverThatIsGivenUp`, `TestCutoverUnderTheGatewayAsFenceKeepsTheBlockUntilItIsDecided`.

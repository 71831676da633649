# A worker that was cut off kept its work while any store node was down

**Found by** the developers (models), who had written it down as a limit.

**How it showed.** In the simulation, with one shard down and one worker cut off from both sides, that worker's feeds stood still for good.

**Cause.** A worker lost its work only if the leader reached every node of both sides.

**Fix.** Each shard is judged by itself: it is enough that the leader reaches one which the worker does not. The first fix went by sides, and missed a worker that was cut off only from the side with the dead node.

**Test.** `TestAWorkerThatIsCutOffLosesItsWorkWhileAShardIsDown`.

**Cost.** A worker in trouble also asks each shard for its head.

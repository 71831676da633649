# A worker that was cut off kept its work while any store node was down

**Found by** the developers (models), who had written it down as a limit.

**How it showed.** In the simulation, with one shard down and one worker cut off from both sides, that worker's feeds stood still for good.

**Cause.** A worker lost its work only if the leader reached every node of both sides.

**Fix.** Each side is judged by itself: it is enough that the leader reaches a side which the worker does not.

**Test.** `TestAWorkerThatIsCutOffLosesItsWorkWhileAShardIsDown`.

**Not covered.** A worker that is cut off only from the side that has the dead node.

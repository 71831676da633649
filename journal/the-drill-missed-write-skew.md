# The drill could see neither write skew nor an untrue refusal

**Found by** the review of the tests (a model), after testers had shown both bugs beside a drill that passed.

**Cause.** Every transaction of the drill either read two counters or added to both, and snapshot isolation runs those in a serial order. A refusal was only checked to have applied nothing, whatever its code.

**Fix.** The drill sends pairs of transactions at once, each of which reads the counter that the other adds to. A twentieth of the counters is kept for them, since a plain driver's write between two of them would break no promise.
The check *true refusals* fails on any final error but `exists` and `not_found`.

**A wrong first try.** That check failed on `unknown_table`, which is the right answer until a migration has begun. It now allows that code before the first switch.

**Tests.** With v0.3.0's program, `faults databases -shards 0 -members 1 -switches 4` now fails *strictly serializable*. That run met no `forbidden`, so the second check has failed only on a doctored history, in `TestEachCheckFailsOnADoctoredHistory`.

**Two scenes** came later. Each forces its moment under the drill's load, in a run of its own: `TestShortRunWithALateCommitAndASchemaChange`.

| Scene | Caught | Tries that caught nothing |
|---|---|---|
| A shard turns a gateway's commit away for 6 s, and a rollback is asked for | A build whose freeze waits for no commit: six checks failed, in one run of one | A commit that was only blocked. The freeze's kill, or the gateway's own, ended the block, and the coordinator sent it again at once |
| The leader is paused as it removes a dropped column's field, and wakes once the column is back and filled | v0.3.0 erased all 200 values, in two runs of two | A pause at the first removed field, which came too late. And a waking beside the other control nodes, which is now done while they stand still for a second |

**Left.** The drill restores no whole side. That ends in a halt and an operator's choice of what to lose, and a restored standby is open for a moment, so several of its checks would need excuses. Tests of their own force each restore.

**Cost.** None to the product.

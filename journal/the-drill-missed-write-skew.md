# The drill could see neither write skew nor an untrue refusal

**Found by** the review of the tests (a model), after testers had shown both bugs beside a drill that passed.

**Cause.** Every transaction of the drill either read two counters or added to both, and snapshot isolation runs those in a serial order. A refusal was only checked to have applied nothing, whatever its code.

**Fix.** The drill sends pairs of transactions at once, each of which reads the counter that the other adds to. A twentieth of the counters is kept for them, since a plain driver's write between two of them would break no promise.
The check *true refusals* fails on any final error but `exists` and `not_found`.

**A wrong first try.** That check failed on `unknown_table`, which is the right answer until a migration has begun. It now allows that code before the first switch.

**Tests.** With v0.3.0's program, `faults databases -shards 0 -members 1 -switches 4` now fails *strictly serializable*. That run met no `forbidden`, so the second check has failed only on a doctored history, in `TestEachCheckFailsOnADoctoredHistory`.

**Left.** The drill still has no schema change, no restore and no delayed commit. Each has tests of its own that force it.

**Cost.** None to the product.

# A change of a live collection held up its calls

**Found by** a review of the manual (a model), which listed it as a limit.

**How it showed.** A transaction began just after Tidemark had found a collection quiet. The `collMod` waited for it, and an insert waited behind that for all of 30 s, on a replica set and on shards.

**Cause.** Nothing bounded the wait for the lock. [A time limit does not](transactions-elsewhere-stall-a-schema-change.md), on shards.

**Fix.** Tidemark kills its own change once that has waited 2 s, which lets the queue pass. On a replica set it then sits the transaction out, as it does the earlier ones.

**Cost.** Two commands each half second of a slow change.

**What is left.** A sharded cluster sends the change again by itself, so there calls can wait 2.5 s at a time until the transaction ends.
An index build still cannot end while long transactions overlap. Only holding up or killing the application's transactions would let it.

**Tests.** `TestLongTransactions`. `TestIndexIsBuiltBesideLongTransactionsThatOverlap` is expected to fail.

# A freeze ended the gateway's commits

**Found by** the tester of clients' records (a model).

**How it showed.** With 16 clients on one row and commits of 10 ms, 16 of 18 cutovers gave a payment `outcome_unknown`, with no fault.

**Cause.** The queue for the row outlasted the freeze's 100 ms, which then ended all of the gateway's transactions. The head of the queue was nearly always committing.

**Fix.** Each commit already takes a shared lock first. The freeze now takes that lock before it ends anybody, so commits under way finish. A transaction that is ended while it waits there is refused, and sent again.

**Cost.** A freeze that has to end the gateway's transactions takes 20 ms longer, and up to 300 ms if a commit is stuck.

**Test.** `TestGatewaysWriteThatAFreezeEndsAtItsCommitIsRefused`.

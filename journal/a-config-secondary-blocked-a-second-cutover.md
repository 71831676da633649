# A frozen config secondary blocked a cutover, which blamed open transactions

The refusal is still open. **Found by** the tester of clients' records (a model). It came with [the validators that shut a closed side](writers-whom-roles-do-not-stop.md).

**How it showed.** After a rollback, one config secondary was frozen. Each cutover was refused after about 18 s, for "every open transaction on the collections". v0.3.0 cut over in 0.4 s.

**Cause.** A cutover first opens the collections that the rollback has shut. A sharded `collMod` waits for a config server that is behind.

**Fix.** Such a cutover first looks for that member, as a rollback does. Its refusal names the cause, and the way on: let the member catch up, or stop it.
The refusal itself stays, since without those validators a closed side takes writes that are lost.
The tester of this fix (a model) found that it also refused a migration of v0.3.0 that may shut nothing. That one is let through again.

**Why it stays.** Only a `collMod` lifts a validator, and one that waits cannot be called off. Going ahead without it would open a side that refuses every insert and update. Lifting the validators ahead of time would leave the side unshut from then on.

**Test.** `TestCutoverAfterARollbackGoesAheadBesideAConfigSecondaryThatIsBehind`, expected to fail with that refusal. It also follows the way on.
It warms the routers' caches first. In one run with those flushed, a cutover's readying ran out of its 15 s even under the write block, and so did an administrator's plain read. A cold router waits for that member by itself.

**Cost.** A few reads before such a cutover, outside its pause.

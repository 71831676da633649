# Beside a frozen secondary, a frozen gateway keeps its locks

This bug is open. **Found by** the tester of clients' records (a model).

**How it shows.** A frozen gateway's rows stay locked for 8 to over 25 s, where 1.3 s is usual.

**Cause.** A router carries out one kill of sessions at a time, and each waits for every member of every shard.

**Not built.** A shard drops a transaction when it meets a later one of the same session, so the leader could start one under the gateway's session. But if the gateway had woken and reached that number, the leader's abort could go to a shard that has prepared, and halve a payment.

**Test,** expected to fail: `TestAbandonedTransactionEndsBesideAFrozenSecondary`. It also shows that a rollback no longer waits for such a kill.

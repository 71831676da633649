# Beside a frozen secondary, a frozen gateway kept its locks

**Found by** the tester of clients' records (a model).

**How it showed.** A frozen gateway's rows stayed locked for 8 to over 25 s, where 1.3 s is usual.

**Cause.** A router carries out one kill of sessions at a time, and each waits for every member of every shard.

**Fix.** A shard drops a transaction when it meets a later one of the same session. So if a transaction is still there after 1.5 s, the leader starts one under its session, on every shard, and has it fail at once.

An earlier attempt had stopped at a danger: a gateway that woke could reach that number, and the leader's abort could then halve its payment. So the leader's number is above 2^62, which no driver counts up to.
The servers then refuse that session for good, and its owner gives it a new id and tries again. A transaction that has prepared is left alone.

**Test.** `TestAbandonedTransactionEndsBesideAFrozenSecondary`. It also shows that a rollback does not wait for such a kill.

**Cost.** A gateway that wakes just before its commit cannot tell that it was not applied, and answers that the outcome is unknown.

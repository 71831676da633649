# A replica set that was initiated again skipped unread writes

**Found by** the tester of clients' records (a model).

**How it showed.** While replay was paused, a live set was brought up from its own files with a new oplog. `verify` and `rollback` exited 0, and PostgreSQL had none of 50 rows.

**Cause.** Tidemark relied on the server to say that its oplog does not reach back. One that begins with the set's initiation opens a stream at any time.

**Fix.** Each move of the [bookmark](a-restored-live-mongodb.md) stores its own cluster time. Before replay opens the log, a short stream must find each shard's last move, which comes after all that was read. Otherwise the log is lost, and `recopy` leads on.

**Test.** `TestReplicaSetThatIsInitiatedAgainHaltsUntilARecopy`.

**Cost.** One more change stream each time that the way back opens.

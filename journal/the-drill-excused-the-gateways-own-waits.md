# The drill excused the gateway's own waits, and never met the write block

**Found by** a reviewer of the tests (a model).

**How it showed.** The drill took any transaction that stayed prepared behind a frozen shard for MongoDB's own failover, unless it was replay's. So it excused the gateway's too. And its twin application keeps the write block off, so no drill in the suite met the fence that users get by default.

**Fix.** The gateway's prepared transactions are recorded by themselves, and excuse nothing. The suite's runs with frozen primaries meet that known issue by chance, so they name it, and allow it only the time for which it was seen. `TestShortRunBehindTheWriteBlock` has no twin, kills and pauses Tidemark's nodes, and must pass every check.

A test that an added shard gets its witness when replay opens its log had been lost as well. `TestWorkerAloneGivesAnAddedShardItsWitness` now has that case.

**Cost.** One more drill of about three minutes.

**Tests.** Those, and `TestAKnownWaitIsToldFromOtherFailures`.

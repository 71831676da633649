# Old locks slowed every write of the gateway

**Found by** the tester of the gateway's fixes (a model), in [the locks that outlast a failover](a-failover-forgot-the-gateways-locks.md). It was never released.

**How it showed.** A payment took 10 ms at first, and 96 ms once 400,000 other rows had been written.
And while one payment across shards stayed prepared, 22 of 24 others on unrelated keys were `unavailable`.

**Cause.** The locks were deleted by one `$in`. After each match the scan looks for the index's next entry, and steps over every deleted one, which MongoDB keeps for five minutes. It waited at another's prepared lock.

**Fix.** Each lock has its own delete, which stops at its match. The same payment then took 12 to 16 ms throughout.
Beside a prepared payment 1 of 24 was `unavailable`, as 2 of 24 had been with the locks in an index. Why those waited was not found.

**Test.** `TestGatewaysWriteStepsOverNoOldLocks`.

**Cost.** Large transactions run at [about half the rate of v0.3.0](what-the-fixes-cost.md#with-locks-that-are-documents), which took no locks.

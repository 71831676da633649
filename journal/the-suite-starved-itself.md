# The suite starved itself

**Found by** a run of the whole suite, with nothing else on the machine.

**How it showed.** Three tests on real databases failed within two minutes, while the load average was about 250 on 32 cores. In `TestWhatWouldBeLeftBehindBlocksByName` and `TestShardedTargetWithMovingChunksAndAFailover` a call to MongoDB ran out of time.
In `TestUniqueValuesAndShardKeysChangeInBothDirections` replay was 9 s behind, and a unique index was not built within a minute.

**Cause.** By the load and the errors, and not shown by forcing it: ten of those tests ran beside the drills and the end-to-end tests.

**Fix.** `scripts/test` runs them after the other packages. No test has changed.

**Found on the way.** [A build blamed sound rows while a lane lagged](a-build-blamed-rows-of-lanes-that-lagged.md).

**Cost.** The suite takes longer.

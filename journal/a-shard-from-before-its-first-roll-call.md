# A shard that was restored to before its first roll call went unnoticed

**Found by** two runs of `TestRestoredShardThatWasAddedAfterTheStartIsNoticed` on a busy machine, in which the backup came before the leader had enrolled the shard.

**How it showed.** The restored shard's 1,000 rows showed only as drift. On a live side, `repair` would then have put the old values over the good ones.

**Cause.** The roll is read in a snapshot. A shard that has never had the roll's collection refuses that with `SnapshotUnavailable`, for good, and a standby's failures to answer were passed over.

**Wrong guess.** That two calls at once hid the loss. With a lock around them the test failed again. Pausing the control nodes until after the backup made it fail in five runs of five.

**Fix.** After that error the roll is read without a snapshot, which shows that the shard's document is missing.

**Test.** `TestShardThatIsRestoredToBeforeItsFirstRollCallIsNoticed`.

**Cost.** None.

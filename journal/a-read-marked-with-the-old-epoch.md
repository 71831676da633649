# An intact document shard was declared lost after a restart

**Found by** the tester of the built-in engines (a model), once in about 600 restarts. The tester also guessed the cause.

**How it showed.** After a plain kill, a live shard that had lost nothing was not served.

**Cause.** An entry's documents became visible before its epoch did. A read in between was marked with the new index and the old epoch, and the shard rightly denied ever having had that pair.
A restart begins an epoch, under the reads that had been waiting.

**Fix.** The epoch is published first.

**Test.** `TestAReadIsMarkedWithTheEpochOfItsOwnEntry` failed in 10 runs of 10. It shows the race on a shard by itself; the one failure on a cluster was not repeated.

**Cost.** None that can be measured.

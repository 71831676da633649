# A wipe retried for good a transaction that was too large for MongoDB's cache

**Found by** the tester of the fixes to indexes (a model).

**How it showed.** A table of 4,000 rows had a 150-element array under two indexes, and MongoDB had a cache of 0.3 GB. After `abort` and `start`, no document was deleted and no table was copied. `status` showed a write conflict, "Transaction has the oldest pinned transaction ID".

**Cause.** A wipe or an edit takes 1,000 documents a transaction, and halved a run only on `TransactionTooLargeForCache`. MongoDB also reports a full cache as a write conflict, so the same runs were sent again.

**Fix.** A run is halved on that conflict too. Only its message tells it from other conflicts, which are retried whole as before, and so is a run of one document.

**Test.** `TestWipeHalvesRunsThatTheCacheRollsBack`. Edits share the code, and have no test of their own for this.

**Cost.** None while the cache has room. Each run starts at 1,000 documents again, so the case above took 41 s from `start` to ready on a heavily loaded machine.

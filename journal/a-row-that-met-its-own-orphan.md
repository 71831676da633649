# A row that changed its shard key met its own orphan, and was blamed for it

**Found by** the tester of clients' records (a model).

**How it showed.** With a shard key outside the primary key, one chunk was moved and 100 rows got a new shard key. For 11, replay reported a duplicate in a unique index and advised correcting or deleting the row.
After a cutover the gateway refused the same sound updates as `invalid`, not to be tried again.

**Cause.** The old shard keeps a moved chunk's documents for `orphanCleanupDelaySecs`. No read finds them, but they stay in its index of `_id`, and such a row moves by a delete and an insert.

**Fix.** A duplicate `_id` that no read found is named for what it is. Replay writes the row by itself once the orphan has gone, and `status` and `verify` say so. The gateway holds the transaction, and then answers `unavailable`.

**What is left.** The wait itself, in which the row blocks a switch. A router's writes pass over orphans, so only a user of the shard itself could delete one, and Tidemark has none. That was judged from how MongoDB works, and not tried.

**Tests.** `TestReplayWaitsOutARowsOwnOrphanAndSaysSo` and `TestGatewayHasAWriteTriedAgainThatItsOwnOrphanBlocks`.

**Cost.** None.

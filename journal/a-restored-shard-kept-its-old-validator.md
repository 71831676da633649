# A restored shard kept its old validator

**Found by** `TestOneShardFromBeforeAFieldWentToAnotherColumnIsRefused`, which failed in one full run and had passed in others.

**How it showed.** One shard of a live MongoDB was restored from before a rename. After `recopy --accept-loss target` the migration was ready, and that shard refused every document with the new fields.

**Cause.** A validator is changed when the catalog's title differs from the wanted one. A router lists the primary shard's catalog, and that shard had not been restored.
The test wrote one row, so it failed only when that row lay on the restored shard.

**Fix.** When a side is taken back in, each sharded collection that shows the full validator is sent it again, which reaches every shard. Comparing the shards' own catalogs was not built: it takes a query for each collection.

**Test.** The same test now updates every row.

**Cost.** One `collMod` for each sharded table, in a `recopy` of everything.

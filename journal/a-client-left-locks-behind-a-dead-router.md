# Node.js and Python left rows locked when a router died

**Found by** a tester (a model).

**How it showed.** A router died with a command in flight. The call failed after 29 s, and the account took no write for 79 s.

**Cause.** They only ended the session. Go followed [the rule](mongodb-locks-behind-a-frozen-shard.md), but read only the first table's shards.

**Fix.** All three start the session's next transaction on each collection that the try may have locked, claims included, in the background.

**Test.** `TestEachClientOutlastsAnotherRoutersWriteADeadRouterAndADeadShard`.

**Cost.** One empty read of each collection after a try that its router did not refuse, as when the work throws.

# Three things that the manual had as limits are open bugs

**Found by** the review of the manual (a model). Each now has a test that is expected to fail. No fix was built.

| Bug | Cause | What a fix would take | Test |
|---|---|---|---|
| The way back from shards loses versions once it is 5 minutes behind | Such an update needs a snapshot, since post-images [can keep a shard from starting](../docs/mongodb.md#a-shard-that-does-not-start) | A durable copy of the stream, such as [the spool](set-aside/the-spool.md). That would cover a pause, and not an outage of the workers | `TestUpdatesOlderThanAnySnapshot` |
| A time zone or search path that clients set themselves is not used | PostgreSQL shows no session another's settings, and its log has none | The operator's word, which `ALTER ROLE` already gives | `TestReplayChecksARowInTheTimeZoneThatClientsSet` |
| A migration into another target ends the gateways' service of a finished one | A gateway has one target | A connection, a password and a watch for restores for each earlier target, and a rule for two tables of one name | `TestWavesToATargetGoOnAfterAFinishedOneToAnother` |

# Two faults that are MongoDB's and its driver's

**Found by** the developers (models), in runs with Tidemark. Both were then shown with nothing of Tidemark's running, on MongoDB 8.3.7.

**Half a transaction.** A commit across two shards times out after the coordinator has decided. The Go driver's `EndSession` then sends an abort, and the router passes it on. A shard that gets it undoes its part, while the other commits.
`TestPlainDriversCommitThatTimesOutIsNeverHalfUndone` holds the commit and drops one shard's abort with fail points. Tidemark's own transactions never send that abort: `TestCommitThatTimesOutIsNeverHalfUndone`.

**`Unauthorized` for a write that was applied.** The driver sends a write again, the user has lost its role meanwhile, and the server checks rights before it looks for the first try.
In a switch it is Tidemark that takes the role, so this now counts as [a bug of ours](the-fence-refuses-a-retry.md).

**No fix can be made here.** Both happen between the application's driver and the server. [The manual](../docs/mongodb.md#errors-to-retry) says how to write so that neither does harm.

## The others that are not ours

These had been listed as Tidemark's bugs. `test/alone` now shows each with plain drivers, and a test there fails if the database stops doing it.

| What | Shown by |
|---|---|
| A unique index takes a value twice, in a transaction that outlasts a shard's failover. The earlier test went through Tidemark's sessions | `TestUniqueIndexTakesAValueTwiceAcrossAFailover` |
| A shard that is restored alone serves the fields from before a `$rename`, and so does a whole replica set | `TestShardThatIsRestoredAloneHasItsOldFields` |
| A secondary that is behind serves old values, even to a user whose role is revoked. A unique index takes duplicates until it is built. Setting a date to the value that it has stores and logs nothing | `TestReplicaSetAlone` |
| PostgreSQL answers `DELETE 0` when a trigger skips the row, and refuses updates to a published table that has lost its key | `TestPostgresAlone` |

A server that is restored from a backup with no fence is open until something reaches it. No run is needed for that: it starts with the backup's bytes, none of which are Tidemark's, and answers whoever connects first.

The first two faults of this page, and the unique index, deserve reports to MongoDB. None has been filed.

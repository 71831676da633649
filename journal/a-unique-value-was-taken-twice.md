# A unique value was taken twice across a shard's failover

**Found by** the tester of clients' records (a model).

**How it showed.** Two payments with one unique reference went through the gateway, and their shard's primary stepped down between them. Both were acknowledged, in 3 of 5 pairs, and the rollback was then refused. v0.3.0 does the same.

**Cause.** That of [the forgotten locks](a-failover-forgot-the-gateways-locks.md). The later transaction's snapshot lacks the first payment, and a new primary does not know that their entries of the index conflict.

**Fix.** On a sharded cluster the gateway also locks the place that each written row takes in each unique index. A row that a partial index leaves out, or that has a null, takes none, so no two writers share a lock unless they collide.
Under a collation the lock goes by letters and digits alone, which a few more rows share. The locks are now taken after the rows are computed, so that one pair of commands does for both kinds.

**Tests.** `TestGatewayTakesNoUniqueValueTwiceAcrossAFailover`, `TestRowsShareAClaimIfTheyCollide`.

**Still open** for a plain driver's transaction, which takes no such locks. MongoDB does this by itself, and runs no code of Tidemark's in that write. The second document blocks a rollback by its key.
`TestPlainDriverTakesNoUniqueValueTwiceAcrossAFailover` is expected to fail. Go's collation tables are older than MongoDB's, so two spellings of a newer letter got different locks. Such a letter is now decomposed, and then left out unless it has an older one as another case (`TestSpellingsOfANewerLetterShareAClaim`). That was shown on the locks' names, and not across a failover.

**Cost.** On a sharded cluster, two more entries of the oplog for each unique index of each written row.

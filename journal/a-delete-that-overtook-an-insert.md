# A gateway's delete overtook an insert of its unique value

**Found by** the tester of clients' records (a model).

**How it showed.** Under a shard key outside the primary key, a transaction that took a row's unique value and then deleted that row committed, and returned both rows. Two transactions in one group did the same, in 78 of 100 pairs. PostgreSQL refuses both.

**Cause.** In such a collection a key's first delete was sent before all other writes. That suits replay, which wants only the end to be right. The gateway counts on the index to judge its ops in order.

**Fix.** A delete goes early only where the order of different keys is free.

**Test.** `TestGatewayTakesAUniqueValueOnlyAfterItsHolderHasGone`.

**Cost.** A router sends those deletes in turn with the other writes. That holds for replay of an `every_version` table with a unique index too.

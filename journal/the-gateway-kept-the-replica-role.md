# The gateway kept the replica role of its user

**Found by** the tester who checked clients' records (a model).

**How it showed.** After `ALTER ROLE tidemark SET session_replication_role = replica`, the gateway's writes fired no trigger and passed every foreign key.

**Cause.** Nothing set that role back in the gateway's sessions.

**Fix.** Each does so when it connects.

**Cost.** None.

**Test.** `TestGatewayChecksForeignKeysWhenItsUserStartsInTheReplicaRole`.

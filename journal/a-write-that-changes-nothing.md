# A gateway's write that changed nothing took no lock

**Found by** the tester of PostgreSQL (a model). On MongoDB two transactions each put the same two rows, and in 97% of pairs half of each survived.

**Cause.** Each changed one row and wrote the other as it was. MongoDB leaves out such a write, so it takes no conflict.

**Fix and cost.** Those of [write skew](gateway-write-skew-on-mongodb.md): every key that a writing transaction names is locked.

**Test.** `TestGatewayTransactions/AreSerializable`.

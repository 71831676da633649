# A later wave left a dead gateway's locks

**Found by** the tester of the operator's tools (a model).

**How it showed.** A gateway died in a transaction on a first wave's table while a second wave ran, and payments waited 80 s.

**Cause.** The leader ended abandoned transactions only on the side that was live for the running migration.

**Fix.** It does so on a target that serves an earlier wave too, which costs that cluster four listings of its transactions a second.

**Test.** `TestADeadOrFrozenGatewayHoldsNoLockOnMongoDB`.

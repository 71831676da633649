# A gateway that missed a wave answered `forbidden`

**Found by** the tester of the clients' record (a model).

**How it showed.** After an abort, a gateway was paused or cut off from the control nodes while a table was moved and the next wave started. It answered requests for that table with `forbidden`, which is final, while the other gateways served them.

**Cause.** Outside a migration the gateway asks only the latest wave's fence. The moved table passed that, and its own grants or guard then refused with the code for a lack of rights.

**Fix.** After such a refusal outside a migration, the connector looks whether the transaction names a moved table, and if so refuses as a fence does. The gateway holds the request until it hears the route, or answers `switching`.

**Test.** `TestGatewayThatMissedAWaveMeetsAFence`.

**Cost.** One query of the catalogs for each transaction that is forbidden outside a migration. Those that succeed do no more than before.

# The gateway refused every write while a config secondary was locked for a backup

**Found by** the tester of MongoDB's fence and gateway (a model).

**How it showed.** After `finish` on a sharded cluster, and before the next write, a config secondary got `fsyncLock`. Every write of the gateway was `unavailable` until it was unlocked. The last release took them.

**Cause.** `finish` dropped the [locks](gateway-write-skew-on-mongodb.md), and the next write had to make them again. That waits for the config secondary.

**Fix.** A sharded cluster keeps them at `finish`, and at a later wave's `abort`. That also ends the pause that the drop gave writes.

**What failed.** Having the gateway make them unsharded: `createIndexes` then waited in the same way, in the tester's script.

**Test.** `TestGatewayMakesNoCollectionAfterAMigrationEnds`. It locks no server, since the routers pick which config server they read.

**Cost.** Two small collections stay, also where no gateway is used.

**Still open.** The last release made no locks. So if MongoDB is live at the upgrade, and a config secondary is behind at the first write after it, writes wait until it has caught up. The same test expects that.
The locks stay all the same, since without them the gateway's transactions are not serializable.

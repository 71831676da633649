# An upgrade during a `pg_dump` stopped the gateway

**Found by** the tester of the operator's tools (a model).

**How it showed.** After an upgrade from v0.3.0, the gateway refused every call for as long as a dump of the live PostgreSQL ran.

**Cause.** Whoever opened the source upgraded its state first. That alters tables on which a dump holds a lock, and the waiting `ALTER TABLE` held up every reader of them too.

**Fix.** A gateway upgrades nothing, and serves under the stored format's own fence. The other nodes first try for 200 ms to lock a table that no gateway reads. If they cannot, they name the sessions in the way and try again.

**Test.** `TestAGatewayServesWhileADumpHoldsUpTheUpgrade`.

**Cost.** Replay and switches still wait for the dump to end, and the log grows meanwhile. The new format changes columns' types, which no weaker lock allows.

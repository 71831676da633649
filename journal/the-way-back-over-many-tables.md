# The way back made a round trip for each table

**Found by** the tester under stress (a model).

**How it showed.** With writes over 100 tables and PostgreSQL 10 ms away, replay fell behind and every rollback was refused.

**Cause.** Replay read back what it wrote one table at a time, and each lane read each table's rules for itself.

**Fix.** Small lookups share one round trip, with a commit after every 16 tables so that they hold few locks. One lane reads a table's rules for all.

**What is left.** Partitioned tables and those with excluded columns still take round trips of their own. So do a table's rules, once, and each foreign key in doubt.

**Cost.** A round trip that fails is made again table by table.

**Test.** `TestLookupInManyTablesTakesFewRoundTrips`.

# A delete that waited for a rewrite was acknowledged and never made

**Found by** the tester of the clients' records (a model). No release had it.

**How it showed.** The application's default isolation was `repeatable read`, and a column was widened under gateway deletes. Each delete that waited for the `ALTER` succeeded, and its row stayed.

**Cause.** Such a write [runs as serializable](the-gateway-lowered-the-isolation.md), so its snapshot comes before its wait for the table. A rewritten table is empty to that snapshot. Only reads checked for that.

**Fix.** The write first waits for its tables, and is tried again if one has changed since its snapshot. That comes before the ops, since a check at the end would let a wrong `not_found` through. `LOCK TABLE` would have locked every partition.

**Cost.** For a serializable write with a read or a delete, a lookup of each such key and one query of the catalog, in the same round trip. Not measured.

**Test.** `TestSerializableWriteThatWaitsForARewriteFindsItsRows`.

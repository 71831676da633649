# A rollback was decided, and PostgreSQL did not open

**Found by** the tester of PostgreSQL (a model).

**How it showed.** Neither side took a write for as long as an `ALTER TABLE` on one quiet table stayed open, or for good after a partition had been archived in a schema that Tidemark may not use.

**Cause.** The opening gave all grants back in its one transaction. A `GRANT` waits for any transaction that has changed the table's row in the catalog, whatever lock that holds, and fails for a table that it cannot name.

**Fix.** Both are met before the decision. The seal finds such transactions by the rows' `xmax` and treats them as any other that is in a fence's way. The rehearsal names a table that is out of reach, with the `GRANT` that mends it.
Something can still begin between the seal and the opening, or during a cutover that is given up. So the opening leaves out each table that it cannot have at once, and the leader's next looks open those.
A user's transaction in which the fence's event trigger had worked held the fence's own row in the same way. A move now ends it after 100 ms. `abort` passes over an archived partition, whose trigger goes with the schema.

Granting at the seal was weighed and not built: after a rollback that is given up, `COPY … TO` would read stale rows until the grants were revoked again.

**Cost.** A rollback ends an open schema change, or gives up beside a superuser's.

**Tests.** `opening_test.go` in the connector.

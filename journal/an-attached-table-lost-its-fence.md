# A table that was attached as a partition lost its fence

**Found by** the tester of PostgreSQL (a model).

**How it showed.** Next month's partition was made with `CREATE TABLE (LIKE)`, joined the migration as a table, and was attached a little later. With MongoDB live, the closed PostgreSQL then acknowledged 430 updates that named it.
Before the cutover the same steps halted it as a table that no longer exists.

**Cause.** Once attached it left the plan, and `release` lifted the fence from all its relations, though they now belonged to another fenced table. Only with the target live could a table leave unasked.

**Fix.** `release` passes over whatever is a member of a table that stays. With the source live, a table that has become a partition of a planned one leaves by itself, and its rows come over with that table's.

**Cost.** One that had documents shows as halted for a moment, since only a halted table may be wiped.

**Test.** `TestTableThatIsAttachedAfterItJoinedGoesWithItsParent`.

# A put respelled a key on one side only

**Found by** a lead from a tester (a model), and then shown on PostgreSQL and MongoDB.

**How it showed.** A row had the `numeric` key `1.0`. After a `put` of key `1`, PostgreSQL had and returned `1.0`, and MongoDB `1`. So it was with `0` and `-0` in a float key.
Either spelling reached the other side, so `verify` was clean and the rollback went through.

**Cause.** PostgreSQL's upsert sets only the columns outside the key, unless there are none. A target replaced the whole document.

**Fix.** A `put` keeps the stored key's spelling on either side. Having PostgreSQL set the key was considered: another spelling sets off a foreign key's `ON UPDATE`, which may null its rows, and every such `put` would lock out their inserts.

**Test.** `TestPutKeepsTheSpellingOfAStoredKeyOnBothSides`, and `TestPutKeepsTheSpellingOfAStoredKeyAsPostgresDoes` for the built-in document store.

**Cost.** One read for each `put` on a target, if the key has a float or a `numeric` with no scale. On the built-in store, one of a new key then waits for a second replica, as an insert does.

**A key that had lost its scale.** The tester of the fix (a model) changed a `numeric(10,2)` key to `numeric`, and on the built-in store a `put` of `1.50` stored `1.5`. Under a scale `_id` holds the spelling, and the shard kept only its companion.
It now keeps that part of `_id` too, at no cost. `TestPutKeepsTheSpellingOfAKeyThatHasLostItsScale` shows it.

# After a rename and a widening, an orphan no longer blocked the rollback

**Found by** the tester of the core (a model).

**How it showed.** An orphan on MongoDB blocked the rollback. Its foreign key's `varchar` column was renamed on PostgreSQL and then widened. `rollback` exited 0, with a row that broke a valid foreign key. v0.3.0 does the same.

**Cause.** A widening makes the constraint again under a new number, and checks no row. Its doubts could follow it only by a hash of names, which the rename had changed. The constraint seemed dropped, so they were forgotten.
Renaming the constraint or the parent's column did the same. So did adding a foreign key to a partitioned table, which takes over a partition's own, unchecked.

**Fix.** A doubt also has an anchor: a hash of the numbers of the key's tables, columns and types, which none of these changes. It passes to the constraint that has this anchor, itself or in a partition.
A doubt that v0.3.0 noted gets both hashes when it is first vetted.

**Tests.** `TestOrphanIsNamedThoughItsForeignKeyIsRenamedAndMadeAgain`, `TestOrphanThatAnEarlierVersionNotedOutlivesItsForeignKeysNumber`.

**Cost.** Eight more bytes for each doubt. Reading 900 foreign keys takes about 40 ms longer, which a rollback's pause has only if there are doubts.
A constraint that is replaced at once by a `NOT VALID` one on the same columns keeps blocking the rollback with its orphans, whatever its name.

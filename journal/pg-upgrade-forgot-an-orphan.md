# After `pg_upgrade`, an orphan no longer blocked the rollback

**Found by** the tester of the operator's tools (a model).

**How it showed.** An orphan on MongoDB blocked the rollback. The closed PostgreSQL went from 15 to 18, and after `recopy` the rollback passed, with a row that broke a valid foreign key. v0.3.0 does the same.

**Cause.** Replay notes a doubt by its constraint's number, which `pg_upgrade` does not keep. The constraint seemed dropped, so its doubts were forgotten.

**Fix.** A doubt also has a hash of the constraint's name and columns. It passes to a constraint with that hash.
The first fix did so only if its number was gone. The tester of that fix (a model) showed that another constraint often has the old number by then.

**Tests.** `TestOrphanIsNamedThoughItsForeignKeyHasANewNumber`, `TestOrphanIsNamedThoughAnotherForeignKeyHasTakenItsNumber`.

A doubt that v0.3.0 noted, or one noted before a rename, needed [a further fix](a-rename-and-a-widening-forgot-an-orphan.md).

**Cost.** Eight bytes for each doubt. A constraint that is dropped and added again at once, `NOT VALID`, keeps blocking the rollback with its orphans.

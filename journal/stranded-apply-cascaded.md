# `stranded --apply` deleted rows by a cascade

**Found by** a tester of the operator's tools (a model).

**How it showed.** A stranded transaction deleted a cart and its item. The reopened PostgreSQL still had the cart, and the application added a paid item to it. Every listed key was `unchanged`, `--apply` exited 0, and `ON DELETE CASCADE` took the new item. No list named it. `SET NULL`, `SET DEFAULT` and `ON UPDATE CASCADE` altered rows in the same way.

**Cause.** A transaction was held back if it would fire a trigger, and the catalog's query leaves out internal triggers, which is what a foreign key's actions are.

**Fix.** A transaction that has `Expect` ops, which only `--apply` sends, reads the session's count of updated and deleted rows before and after its statements. If the count has risen by more than its own updates and deletes, it is rolled back, and the list gives the reason.

| Option | Why not |
|---|---|
| Hold back every delete from a table that such a key refers to | It turns away the usual case, in which the transaction deletes the children too. That would weaken the promise to make each transaction whose keys are unchanged |
| Lock the parent and look for referring rows | It needs the right to read each referring table, also outside the migration, and a policy can hide a row that the cascade still takes |

Neither was built. The count needs no right, and is of the very statements that would commit.

**Cost.** Two more statements, each a pass over `pg_class`, for each applied transaction that updates or deletes. That was not timed. With `track_counts` off, which also stops autovacuum, those transactions are all held back. So is one that changes a referenced value along with its children, since the cascade writes them a second time.

**Test.** `TestStrandedWritesAreListedAndHeldBackWhereTheSourceHasMovedOn`. Without the count, it applies three transactions that it must not.

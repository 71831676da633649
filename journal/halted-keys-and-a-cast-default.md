# A halted table's keys were given again, and a default was missed

**Found by** the tester of the core and the connectors (a model).

## The keys

**How it showed.** Rows were made and deleted on MongoDB while their table was halted. After `recopy` and a rollback, its sequence gave their keys again.

**Cause.** Replay passed over the deletions, and no sweep sees such a row.

**Fix.** Replay marks their keys as it passes over them, by the table as it now is. A key whose row the source still has is not marked, since it may have been imported.

**Test.** `TestHaltedTableGivesOutNoKeyOfADeletedRow`, with a table that fits its plan and one that does not.

**Failed attempt.** The keys of a changed or locked table were noted, and marked by the sweep that brought it over. That [moved sequences into imported rows](a-skipped-deletion-moved-a-sequence.md), which also has the cost and what is still open.

## The default

**How it showed.** A driver omitted a field whose default is `ARRAY[]::text[]`, and the row got null.

**Cause.** Only a literal of the column's own type counts as a constant.

**Fixed in part.** An empty `ARRAY[]` does too, in tables that are copied from now on. Others still do not, such as `0` for `money` or `'{}'::json` for `jsonb`.
The server would have to compute them, and no fix of that was built.

**Test.** `TestOmittedFieldStandsForADefaultThatIsCast`, which is expected to fail at its last step.

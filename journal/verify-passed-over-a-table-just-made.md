# `verify` passed over a table that had just been made

**Found by** a tester of the fixes (a model), as a lead. The developers found what it takes.

**How it showed.** With MongoDB live, one deploy added a column and made a table. `verify` exited 0 at once, and its proof did not have the new table.

**Cause.** `verify` has the leader look at the schema first. A look that revises the plan ends there, and leaves new tables, and those with an index build, to the next.

**Fix.** `verify`, `leave` and the switches look again after a look that has revised the plan, up to three times.

**Cost.** One more reading of the catalog, just after a change.

**Test.** `TestVerifyCoversATableThatWasJustMadeBesideAChange`.

# Sweeps that repaired unasked

**Found by** the tester of the core (a model), in two ways.

**How it showed.** PostgreSQL had silently lost a row. A rollback of a table with a generated column, or an `ADD COLUMN`, then deleted the only copy from MongoDB, and nothing reported it.

**Cause.** Both are followed by a sweep that mends what the change left behind. It mended every other difference too.

**Fix.** Such a sweep names the columns that the change explains. The lane then adds a missing row, and overwrites one that differs in those columns alone.
It deletes nothing, and the rest is drift. Before any change of schema has a table swept or copied again, the rows that are known to differ are kept.

Where rows may have got other keys or lanes, or a partition was attached, nothing tells a leftover from a loss, so there is no limit.
The first try limited the last of these too, and a partition that was emptied while it was detached left drift. A widening hides what else the statement did, so it allows all columns but no delete.
In those cases, and in a new copy, damage that no sweep has yet found is still copied.

**Tests.** `TestRollbackMendsOnlyTheGeneratedColumns`, `TestChangeOfSchemaDestroysNoRowThatDiffers`.

**Cost.** The rows of a partition that is [truncated beside a widening](a-widening-hides-a-lost-partition.md) now wait for `repair`.

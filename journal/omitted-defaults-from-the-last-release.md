# After an upgrade, an increment still missed an omitted default

Found by the tester of schema changes (a model), in the fix of [an-increment-of-an-omitted-default.md](an-increment-of-an-omitted-default.md).

**How it showed.** The last release let a document omit a field whose default is 100. After the upgrade, `$inc` by 1 still made it 1.

**Cause.** The validator now requires the field, but nothing gave it to the documents that were there.

**Fix.** A plan whose columns have no version is from an earlier release. If its target has ever been live, those defaults are written out: by the pass that fills new columns while the target is live, and by an edit otherwise.
The column is marked in the plan, so a rollback that overtakes the pass leaves the work to the edit.

**Test.** `TestUpgradeWritesOutTheDefaultsThatAnIncrementWouldMiss`, which runs the last release.

**Cost.** One pass over each such collection after the upgrade, which `finish` and a cutover wait for. It does without the 2 s that a new column waits for the other nodes, which would add up over many tables. An increment that comes before the pass does what it did in the last release.

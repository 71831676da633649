# An excluded column leaked, or was erased, after a rename

Found by the tester of schema changes (a model).

**How it showed.** A table that was renamed along with another of its columns brought its excluded column to MongoDB.
So did an excluded column that was renamed and replaced beside a widening, and after a cutover `recopy` erased its only copy.
A mapped column that was renamed beside a widening halted its table for good.

**Cause.** A renamed table was recognized by its column names. And a rule followed its column's number only while the table's revision stayed the same, which a widening ends.

**Fix.** Both go by the table's identity. `KeepExcluded` excludes every column that the plan excludes, by identity and number.
Where two tables have swapped names, `recopy` takes both at once, since the first alone would drop the exclusions from the plan.

The match by column names stays for copies such as backups, which have no other mark. It [waits for the operator](a-table-taken-for-a-copy.md).

**Test.** `TestMappingFollowsItsColumnThroughRenamesAndRewrites`.

**Cost.** None.

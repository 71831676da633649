# An index build held up every schema change, replay and the rollback

**Found by** the tester of the core and connectors (a model).

**How it showed.** While MongoDB built an index of `docs`, a release added a column to `docs` and one to `pay`. Until the build ended neither could be written, replay stood still, and a rollback was refused. Writes to `docs` waited for up to 3.9 s, again and again.

**Cause.** One revision has every changed table, and it sets their validators. MongoDB refuses a `collMod` during an index build, after it has locked the collection.

**Fix.** Before a `collMod`, the connector calls off its own builds on that collection, which it knows by their comment, and the leader begins them again. It kills the command's session: a drop by name could come late, and hit a rule whose predecessor had just gone.
A standby whose replay bypasses the validators leaves such a collection's alone, whoever builds, since a cutover sets it.

**Tests.** `TestColumnsAreFollowedAndRollbackAndAbortWorkDuringAnIndexBuild` and `TestStandbyFollowsColumnsDuringAnIndexBuild`.

**Cost.** A change to a live table's validator throws away what has been built of its indexes.

**Still open.** On a live target, a build that the application began, or one of Tidemark's whose command was lost in an election, still holds up the whole revision. A replica set's writes no longer wait behind it, and `status` names the indexes and `dropIndexes`.
Following the change without the validator would be worse: the old one refuses the new field, which a gateway writes. The other tables have since been [followed in a revision of their own](tables-that-leave.md), so only that table waits.

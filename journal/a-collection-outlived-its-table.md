# A collection that was left behind was closed, and then wiped

**Found by** the tester of the operator's tools (a model).

**How it showed.** A table was dropped in mid-migration, and `recopy` left it out. After the cutover the application wrote 50 documents to a collection of that name, and the operator ran `leave`.
The rollback locked the application out of it. After `abort`, a `start` with a new table of that name passed its checks and deleted all 50.

**Cause.** MongoDB's state lists the collections whose content is Tidemark's to replace. Nothing took a name off that list.

**Fix.** Before a cutover, each listed collection that has no table, is empty and is no aborted copy loses Tidemark's validator and leaves the list. From then on it is like any other of the application's.

**Not chosen.** Doing it when the table leaves: both sides are reshaped before the wipe, and the revision may yet fail. Doing it in the keeper's round: a table that is joining is listed before any plan has it.

**The fix caused a bug,** which its tester (a model) found. A table that joined while a cutover was being made ready was listed and empty, and not yet in the stored plan, so it was taken for one that had left.
Every cutover was then refused, and after `abort` its stale copy was open. I had seen that race for the keeper's round, and wrongly thought that the readying was safe from it.
`Reshape` now notes which listed collections it has no table for, in the write that lists the others, and only those are released. `TestTableThatIsJoiningIsNotTakenForOneThatHasLeft` shows it.

**Tests.** `TestCollectionOfATableThatHasLeftIsTheApplications`, and `TestTableThatLeftBeforeACutoverJoinsAgainAfterTheRollback` for what must go on working.

**Cost.** If such a table comes back with another shard key, its empty collection has to be dropped first.

**What is left.** A collection that already has the application's documents, from a cutover of an earlier release, stays listed. So does one whose table left before the upgrade, until the next change of schema.

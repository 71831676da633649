# A key's new collation made the copy and the sweep skip rows

**Found by** the tester who worked from public reports of other tools (a model).

**How it showed.** A text key got another collation during the copy, which then ended with thousands of rows missing. When the change was undone during the sweep, the cutover was accepted without 300 of them.

**Cause.** Passes are cut into ranges of keys, and go on from the last key read. In another order those ranges leave gaps. The change rewrites no row, and nothing in the table's description showed it.

**Fix.** The plan has the order of the keys (`record.KeyOrder`). Another order restarts a copy that is under way, and otherwise brings a sweep.
The collations alone would miss a change that is undone between two looks. So a key whose constraint and index file are both new counts as reordered too, which `REINDEX` or a longer `varchar` alone does not cause.
A plan of an earlier release has no order, so each table with text in its key is swept once at the upgrade.

**Cost.** That sweep. A partitioned table's index has no file, so any new type for a text column of its key counts as a new order. So does one that follows a `REINDEX`.

**Tests.** `TestKeysThatAreSortedAnewDuringTheCopyAllComeOver` and `TestRowsThatAnEarlierReleaseNeverReadAreFoundAtTheUpgrade`.

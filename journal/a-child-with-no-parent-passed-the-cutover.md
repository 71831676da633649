# An embedded row with no parent was dropped, and the cutover passed

**Found by** a tester (a model).

**How it showed.** After the sweep, a session with triggers off committed a child whose parent was absent. `verify` and `cutover` exited 0, and MongoDB lacked the row. A parent that was deleted in that way took its children from MongoDB.

**Cause.** The child's change became a patch of a document that is not there, which the follower excuses, since the parent may come later. A grandchild's had no root at all. Only the sweep's audit looked for such rows.

**Fix.** The log's reader asks PostgreSQL about each change that could make one: a new or moved child whose parent the batch does not write, and a parent's deletion. One statement reads both tables, so it finds nothing while the key is enforced, and it needs no memory of what is owed. A find halts the family as the audit does, before any cursor passes the change. The way on is to mend the rows and `recopy` that table.

| Option | Verdict |
|---|---|
| The lane remembers roots that were missing until it has passed its read | Not built. That is lost with the lane's owner, and covers no grandchild |
| Put the key on record as drift, which would end by itself | Not built. Drift is kept by a root's key, and an orphaned grandchild has none |

**A first fix** had every such question wait for the failover standbys. A tester (a model) found that a standby 0.4 s behind then gave a lag of 1.2 to 1.8 s, which allows no cutover. Now only a find waits.
The lane's own read covers the answer about a child. One about a deleted root is not covered: if a failover undoes the later removal of its orphans, only the next audit finds them.

**Test.** `TestLogWaitsForNoHeirOverASoundFamily`, `TestLogHaltsAFamilyWhoseChildHasNoParent`, `TestChildWithNoParentBlocksTheCutoverUntilItHasOne`.

**Cost.** One statement for each embedded table in a batch that has such changes, with one or two index searches for each. A load with triggers off that commits children before their parents now halts the family, where it used to end right.

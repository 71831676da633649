# An embedded row with no parent was dropped, and the cutover passed

**Found by** a tester (a model).

**How it showed.** After the sweep, a session with triggers off committed a child whose parent was absent. `verify` and `cutover` exited 0, and MongoDB lacked the row. A parent that was deleted in that way took its children from MongoDB.

**Cause.** The child's change became a patch of a document that is not there, which the follower excuses, since the parent may come later. A grandchild's had no root at all. Only the sweep's audit looked for such rows.

**Fix.** The log's reader asks PostgreSQL about each change that could make one: a new or moved child whose parent the batch does not write, and a parent's deletion. One statement reads both tables, so it finds nothing while the key is enforced. The key of each missing parent is a stored suspect before any cursor passes the change.
The leader finds a parent equal only if PostgreSQL says that it is not missing. Until then it is drift, with a reason that names a child. Drift is tried again every second, so it ends once the parent has come or the children have gone, and the parent's own change brings them into its document. A grandchild's parent has no root and no lane, and is on record under its own table's name.

| Attempt | What became of it |
|---|---|
| A find halts the family, as the audit does | Undone. A tester (a model) found that a load which commits a child 2 s before its parent then needed a `recopy`, though its data ended sound |
| Each question waits for the failover standbys | Undone. A standby 0.4 s behind gave a lag of 1.2 to 1.8 s, which allows no cutover. Now only the leader's question waits |
| The question waits for a table's lock | Undone, since that held up the log for every table. After 50 ms all the keys in doubt become suspects instead |
| The lane remembers roots that were missing | Not built. That is lost with the lane's owner, and covers no grandchild |

The first run of the original case then showed an *extra* document. Where a parent has only its key, a mark is a whole row, and so made a document for the absent parent, which nothing removed. The lane now deletes a root of that kind which its read does not find.

**Not covered.** The lane's own read waits for the standbys, which covers the log's answer about a child. If a failover undoes the removal of a deleted root's children, only the next audit finds them. An audit, in a sweep or before `repair`, still halts a family in which it meets such a row.

**Test.** `TestLogNamesEachParentThatIsMissing`, `TestLogGoesOnPastALockedChildTable`, `TestLogWaitsForNoHeirOverASoundFamily`, `TestChildWithNoParentBlocksTheCutoverUntilItHasOne`, `TestChildMakesNoDocumentForAnAbsentParentThatIsOnlyAKey`.

**Cost.** One statement for each embedded table in a batch that has such changes, with one or two index searches for each, and one more in each round of verdicts on a family. Each missing parent counts toward `max_mismatches`, 1.5 million by default, and 1,024 at most are tried again each second.

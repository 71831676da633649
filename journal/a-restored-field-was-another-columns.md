# A restored MongoDB gave one column's values to another

**Found by** the tester of the fixes for restores (a model), in the fix for [a restore to before a rename](a-live-target-from-before-a-rename.md).

**How it showed.** After a backup of MongoDB, `a` was renamed to `b`, and a new column `a` was added. After the cutover the backup was put back, and `recopy --accept-loss target` was run.
The gateway served each value of `b` as `a`, and the recopy wrote that over PostgreSQL's rows. If the later change was any other that copies the table again, no row was served.

**Cause.** The state forgot a table's former fields at each new copy. It also passed over a field that was in use again, with nothing to say whether the documents were older than that use.

**Fix.** The state keeps each renamed or removed field through new copies, with its column and the generation by which every document had changed. The cursors in the restored target date its backup.
If that is older than such a change, and another column has had the field since, `recopy` refuses before it writes anything. It names the fields, and goes on with `--reuse-fields` once they have been renamed or removed by hand.
It cannot do that itself: the restored side may have taken writes, and a document does not say which column's value it has.

**Considered.** The fence's attempt would date a backup too, but not within the time before a cutover. The target's revision of the plan is raised by the first caller after a restore.

**Tests.** `TestRestoreToBeforeARenameIsEditedThoughTheTableWasCopiedSince`, `TestRestoreToBeforeAFieldWentToAnotherColumnIsRefused`, which follows the way on, and `TestRestoreToAfterAFieldWentToAnotherColumnIsTaken`.

**Cost.** The state grows by an entry for each renamed or removed field. A backup from while the documents were being changed is refused too.

**What is left.** A backup that was taken while MongoDB was live comes back open, so until the fields are mended, a reader gets the old column's values under the reused name.
Changes that v0.3.0 followed are not on record, and a table that was replaced or got another key starts with no history.

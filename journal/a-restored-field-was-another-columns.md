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

**It was served meanwhile.** A later reading of this fix (by a model) found two more faults, and the tests then showed both.

- A backup that was taken while MongoDB was live came back open, and a plain driver read the old column's values under the reused name. The gateway was refused, since it knows of a later attempt.
- One shard that went back alone passed the check, which went by the newest cursor, and `recopy` went ahead with its documents. The check now goes by the oldest.

Once the loss has halted the migration, a target whose cursors are older than any move of a field is closed, under the attempt before the record's. So only `recopy` opens it, and a late closing is refused.
If the shard with the fence has not gone back, no such attempt is free, and the record first skips two. A backup from after every move stays open, as before.
Tests: the last two above, and `TestOneShardFromBeforeAFieldWentToAnotherColumnIsRefused`.

That costs every table's service, from the halt until `recopy` has edited the documents. A target that has been mended keeps its old cursors until it next stands by, so a second loss before then closes it too.

**Moves of one revision were chained.** The tester of the operator's tools (a model) dropped `amount` and renamed an earlier column to that name, in one transaction. After a restore and the printed way on, every amount was null on both sides.
The state read the two moves as one after the other, and so removed the renamed field. Each move now has its revision, and only a later one leads on from it. Test: `TestRestoreToBeforeFieldsChangedHandsAtOnceKeepsEachColumnsValues`.

**A field that was reused after the cutover.** The same tester dropped a column and added it again while MongoDB was live, with `--reuse-fields`. After a restore the new column had the old values on both sides, since only a standby's moves were kept.
Such a reuse is now kept too. No cursor dates it, so until the next rollback any loss on the target closes it and asks for `--reuse-fields`, even if the backup is from after. Test: `TestRestoreToBeforeALiveTargetsFieldWasUsedAgainIsRefused`.

**What is left.** The restored server has the roles of its backup, and serves plain drivers until the leader has noticed and closed it, in about 4 s, or 6 s for one shard. Nothing of Tidemark's runs in it, so no fix can come sooner.
So [no field passes to another column](a-restore-serves-older-fields.md) once the target has been live.
Such a server has the same bytes as one that was merely down since the backup, and that one must serve with no control node up. Only an opening that expires could close the first, and it would close the second too, with safety resting on a clock.
MongoDB has none either. It refuses an expiry in a role or in its restrictions. It takes a TTL index on `admin.system.roles`, but looks at those only once a minute, ten times later than the leader.
Changes that v0.3.0 followed have [an entry of their own](a-restore-to-before-the-last-releases-changes.md). A table that was replaced or got another key starts with no history.

# After `finish`, a restored MongoDB gave one column's values to another

**Found by** the tester of the operator's tools (a model). The fixer (a model) found the open backup and the single shard.

**How it showed.** Two columns swapped names, the migration finished, and MongoDB was restored to before the swap. `accept-loss`, or `recopy` in a later wave, opened it with no word, and each column had the other's values.
After a plain rename every row was `invalid`. A backup from an earlier cutover came back open, and served so at once.

**Cause.** Only the running migration's moves of fields were compared with a backup's cursors, and the next `start` forgot them.

**Fix.** The plan keeps each finished migration's moves. Both commands refuse a target that is back in such a migration with older cursors, and name the changes, until `--as-stored`. The leader closes one that is open.
A lock keeps that closing away from a command with `--as-stored`, which may open the fence before it ends the migration.

**Tests.** `TestRestoreToBeforeAFinishedWavesRenameIsRefusedUntilItIsMended` and `TestOpenBackupFromBeforeAFinishedWavesRenameIsClosed`.
The healthy cases are `TestRestoreToAfterAFinishedWavesRenameIsTaken` and `TestFinishedWaveThatChangedOnTheLiveTargetStaysOpen`.

**Cost.** The operator makes even a plain rename, since no job edits a finished migration's tables. Between waves the leader reads the target's fence every 2 s for each finished migration that changed fields.

**Cleaning up after an abort hid the restore.** The tester of these fixes (a model) ran `abort --without-target` in a later wave, and then restored an open backup. It served the older fields for good, and `accept-loss` knew of no loss.
The cleaning up had ended the earlier migration once more before the leader could close it, and an ended fence cannot be closed. It now passes over a migration whose moves the target has missed, as it does one that has the target closed.
That costs one more look at the target for each finished migration that changed fields. `TestCleaningUpAfterAnAbortHidesNoRestoreToOlderFields` shows it. A first test kept one leader, whose closing won the race without the fix.

**Still open.** A shard that does not hold the fence goes back alone, and is not noticed after `finish`. The fence then says that the migration has ended, and an ended fence cannot be closed. No fix was tried: it needs a fence that outlasts `finish`.
`TestOneShardFromBeforeAFinishedWavesRenameIsClosed` is expected to fail.

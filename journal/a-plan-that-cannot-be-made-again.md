# Restored control disks can leave a live table unserved

**Found by** the tester of the fixes at a migration's end (a model). The third case showed when its script was run on MongoDB. All three are open.

**How it shows.** The control disks are put back, and the gateway cannot read a live table. No document is changed.

| The disks lack | Cause | Test |
|---|---|---|
| The rename of a column, and the cutover after it | The rename is followed as one after the cutover, which keeps the old field. The documents were edited before it, and have the new one | `TestRecordThatHasMissedARenameAndTheCutoverReadsTheNewField` |
| A new column and `finish`, and PostgreSQL is down | The plan is [made again](a-record-from-before-the-finish.md) from the source's tables alone | `TestRecordThatHasMissedTheFinishServesWithoutTheSource` |
| `finish` and a later wave, to MongoDB | Neither side has a fence or a revision of the migration, and the record names the right live side. So the target is taken to have lost its data, and `finish` is refused | `TestRecordThatHasMissedALaterWaveToMongoDBIsFinished` |

In the second case `status` says that the target has lost data, and `finish` is refused. It mends once PostgreSQL is back. A `finish --accept-unchecked` in the first seconds after the restore goes ahead, and makes the old plan final.

**What was tried.** All were reproduced and the code was read. No fix was written for them. The [fix for a later wave](a-record-from-before-a-later-wave.md) needs the target's revisions, which MongoDB forgets.
Neither the record nor the source's tables say whether a rename came before the cutover. A guess from sampled documents could choose the wrong field, where the gateway now refuses.
Without the source nothing has the lost columns' types, and a `put` under the old plan would erase their values. Storing each plan on the target might mend the first two, and changes what both targets store.

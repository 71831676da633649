# Control disks from before `finish` and a later wave left a table unreadable

**Found by** the tester of the fixes at a migration's end (a model).

**How it showed.** After a cutover to the built-in document store the control disks were backed up. A column was added, `finish` ran, a second wave ran, and the disks were put back.
`finish` then made the old plan final, and reads failed with `no column is mapped to it`.

**Cause.** The plan was [made again](a-record-from-before-the-finish.md) only beside the source's retired fence, which the second wave had replaced.

**Fix.** It is also made again if the target has the migration's revisions and no fence of it, and a later migration on the source keeps the tables closed.

**Test.** `TestRecordThatHasMissedALaterWaveIsFinishedUnderTheLastPlan`.

**Cost.** None for a record that is not behind. MongoDB forgets its revisions at the end, so it takes [another sign](a-plan-that-cannot-be-made-again.md).

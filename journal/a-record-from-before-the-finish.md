# Control disks from before `finish` left the live tables unserved

**Found by** the tester of the engines' fixes (a model).

**How it showed.** After a cutover the control disks were backed up, a column was added, `finish` ran, and the disks were put back. The built-in document store refused every transaction, as made under an old plan.
`status` advised `finish`, which was refused, as were `recopy` and `abort`. MongoDB was unserved too, with the same refusal of `finish`.

**Cause.** The built-in store had begun to refuse old plans, also after the end, and nothing could [raise the plan](a-record-behind-the-plan.md) then. A shard did not report its revision after the end, the source described the tables as moved, and neither side could be reshaped.
`finish` took a target that had left the migration for one that had lost its data.

**Fix.** If the record is behind and the source has retired, the leader reads the closed tables' definitions and stores a plan past the target's revision, without touching either side. `finish` does so first, and accepts a retired source beside a target with no record.
MongoDB forgets the revision at the end, so there any difference in the tables is followed, and the gateway serves it once `finish` has run.

**Failed attempt.** Reporting the revision after the end, alone, changed nothing. Letting old plans through after the end was not chosen: a `put` would erase the columns that they lack.

**Test.** `TestRecordThatHasMissedTheFinishIsFinishedUnderTheLastPlan`.

**Cost.** None for a record that is not behind. A table that the source no longer has, or whose change cannot be followed, keeps the backup's definition, and one that joined after the backup stays out of the plan. Only the latest disks have those.

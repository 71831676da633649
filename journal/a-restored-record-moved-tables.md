# A record that was put back moved tables to the other side

**Found by** the tester of the operator's tools, and the third row by the tester who followed the journal's leads (models).

| The control disks went back to before | How it showed |
|---|---|
| A table joined | The leader lifted its fence on the closed PostgreSQL, and both sides took its writes |
| A `leave` | MongoDB served that table's old values, and `finish` made that final |
| A `leave`, after which the cluster was stopped at once | Nothing noticed the restore. The advised `recopy` overwrote a committed update on PostgreSQL |
| A new column | The latest disks, put back as advised, no longer lifted the halt |

**Cause.** Only the plan said which tables are in the migration, and it was obeyed. MongoDB stored a revision's number but not its tables, and while it was live it heard of a revision up to 3 s late.
The plan that stood in for the lost revisions took a higher number than any of them, so the latest disks were then behind too.

**Fix.** MongoDB stores which of its collections the latest revision has. A closed source lifts no fence until MongoDB has the same revision, which also stores it there before PostgreSQL takes a write.
The plan that is made again takes in and takes out tables by that list, or after a `finish` by what PostgreSQL has closed. It gets the number of the last revision that was lost. No revision is made before the record has been compared with the target.

**Why not the lists that were there.** `collections` and `departed` are written while a revision is prepared, also one that is never stored. A table whose `leave` was given up would have been opened.

**Cost.** One more query of PostgreSQL each second. With MongoDB live and out of reach, a table that failed to join stays closed until it answers.

**What is left.** Until the restore is noticed, in about 2 s, the route is the old record's, and a table that had left is closed on PostgreSQL until the plan has been made again. A table that left under v0.5.0 is on no such list before the next revision.

**Test.** `TestRecordThatIsPutBackKeepsEachTableOnItsSide`.

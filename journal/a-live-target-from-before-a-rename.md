# A live MongoDB that is restored to before a rename

**Suspected by** a tester of the operator's tools (a model), as a loss of the renamed column's values.

**What was tried.** A backup of MongoDB was taken, a column was renamed, and after the cutover and a write the backup was put back. The migration halted, and `recopy --accept-loss target` was run.

**No value is lost.** Each document has the old field, and so fits no row. The gateway refuses it and names the field, `verify` lists it, `repair` leaves it and PostgreSQL's row alone, and a rollback is refused until it is corrected or set aside.
A column that is renamed after the cutover keeps its field, so a backup from then has no such documents.

**A stall all the same.** The next tester (a model) showed that the table serves no row, and that the advice is to correct each key, where one `$rename` of the field would do. A column that was dropped since the backup did the same.

**Cause.** The edits of a revision were not kept once its job had ended, and a live target took none.

**Fix.** The state keeps each field that an edit has renamed or removed, with the field that now has its value. Once a live target's loss has been accepted, a whole `recopy` makes those edits there again, before replay starts.
A field that the table has again is left alone, and so is a value that the application has written under the new name. A table that was replaced or got another key starts with no such history, as does a migration of v0.3.0. A field that went to another column has [an entry of its own](a-restored-field-was-another-columns.md).

**Test.** `TestLiveTargetThatIsRestoredToBeforeARenameServesItsRows`, with a column that is renamed twice, one that gets its name back, and one that is dropped.

**Cost.** Such a `recopy` makes one more pass over each table that has had a field renamed or removed. The pass is not throttled.

**The side opened too soon.** The recopy opened the fence and then began that pass, so the gateway answered `invalid` for each row that it had yet to reach, and a plain driver read it without the column.
The pass now comes first. The test holds it back, and wants both refused. In return no table is served until the pass has ended. A backup that comes back open is [closed first](a-restored-field-was-another-columns.md).

# A live MongoDB that is restored to before a rename

**Suspected by** a tester of the operator's tools (a model), as a loss of the renamed column's values.

**What was tried.** A backup of MongoDB was taken, a column was renamed, and after the cutover and a write the backup was put back. The migration halted, and `recopy --accept-loss target` was run.

**No value is lost.** Each document has the old field, and so fits no row. The gateway refuses it and names the field, `verify` lists it, `repair` leaves it and PostgreSQL's row alone, and a rollback is refused until it is corrected or set aside.
A column that is renamed after the cutover keeps its field, so a backup from then has no such documents.

**Still open.** The next tester (a model) counted that as a stall: the table serves no row, and the advice is to correct each key, where one `$rename` of the field would do.
The edits of a revision are not kept once its job has ended, and a live target takes none. No fix was tried. `TestLiveTargetThatIsRestoredToBeforeARenameServesItsRows` is expected to fail.

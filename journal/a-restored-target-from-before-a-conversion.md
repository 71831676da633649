# A restored MongoDB undid a conversion on both sides

**Found by** the tester of the operator's tools (a model).

**How it showed.** After a backup of MongoDB, a column of cents became a `numeric` with `USING amt / 100.0`. After the cutover the backup was put back, and `recopy --accept-loss target` was run.
Rows that nobody had written went from 1.50 to 150.00 on both sides, and `verify` passed. A column that had been added with a default was not filled in again, so `$inc` counted from 0. If the default had been dropped since, no row was served.

**Cause.** The state kept only [renamed and removed fields](a-restored-field-was-another-columns.md).

**Fix.** It now also keeps and dates each new type or conversion, each new column for which the old rows got a value, each change of what a missing field stands for, and each new key or replacement of the table.
A target that is restored to before one is closed, and `recopy` names them and refuses until `--as-stored`.

**The first version kept only changes from before the cutover.** The tester of the fix (a model) converted a column afterwards, and 15000 went back to 150 on both sides.
Those are now kept too. Nothing dates a backup of a live side, so until the next rollback each counts as older than such a change.

That tester also followed the refusal of a column that had been renamed too. It named only the new field, and `$mul` on that made every value 0. It now names both: `TestRefusalOfAConvertedColumnNamesItsFormerField`.

**Considered.** Filling such a column in again. A shard that has not gone back, or a write since the restore, may lack the field and mean null by that. A conversion is known only to PostgreSQL.

**Tests.** `TestRestoreToBeforeValuesWereConvertedOrFilledIsRefused`, which follows the way on, `TestRestoreToBeforeALiveTargetWasConvertedIsRefused`, and `TestRestoreToAfterAFieldWentToAnotherColumnIsTaken` for a later backup.

**Cost.** The operator mends the documents by hand. A plain widening is refused too, since it looks like one with `USING`. The state grows by an entry for each such change.

**A sweep's conversions were dated at the cutover.** So a backup from after the sweep needed `--as-stored` too, if another revision came in between. If none did, a backup from the middle of the sweep was taken, with its old values.
The sweep now ends by raising the generation, dates its changes by that, and waits until the cursors have it. The changes of a halted table are not dated.
Tests: `TestRestoreToAfterAWideningIsTakenThoughAnIndexFollowed` and `TestRestoreToTheMiddleOfAConversionIsRefused`. The lanes get new orders once more, and a backup from during the sweep that follows an edit counts as older than the edit's values.

Changes that v0.3.0 followed have [an entry of their own](a-restore-to-before-the-last-releases-changes.md).

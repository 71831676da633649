# An increment missed the default of an omitted field

**Found by** the developers. A row whose omitted field stood for 100 had 1 after `$inc` by 1. It had been fixed once, and the fix and its test were taken out again because they refuse an ordinary insert.

**Cause.** MongoDB takes a missing field as zero or empty, and neither a validator nor the log can tell that `$inc` from a `$set`.

**Fix.** A refused insert is better than a wrong balance. The validator again requires the field where the default is a number other than 0, or an array or object that is not empty.

**Test.** `TestFieldCannotBeOmittedWhereAnUpdateWouldLoseItsDefault`, restored.

**Cost.** The application must write those fields.

**Still open** for a column that is added while the target is live, as `TestIncrementCountsOnTheDefaultOfAColumnAddedAfterTheCutover` shows. Withholding the column was [built and undone](what-only-postgresql-does.md). Two other ways were not built:

| Way | Why not |
|---|---|
| Require the field at once | The running application has not heard of the column, so one `ALTER TABLE` would have all its inserts refused |
| Allow only the default until the old documents are filled in | It refuses every other value for as long, passes an increment by the default itself, and does nothing for documents that are inserted later |

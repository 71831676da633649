# An increment missed the default of an omitted field

**Found by** the developers. A row whose omitted field stood for 100 had 1 after `$inc` by 1. It had been fixed once, and the fix and its test were taken out again because they refuse an ordinary insert.

**Cause.** MongoDB takes a missing field as zero or empty, and neither a validator nor the log can tell that `$inc` from a `$set`.

**Fix.** A refused insert is better than a wrong balance. The validator again requires the field where the default is a number other than 0, or an array or object that is not empty.

**Test.** `TestFieldCannotBeOmittedWhereAnUpdateWouldLoseItsDefault`, restored.

**Cost.** The application must write those fields.

A column that is added while the target is live is [withheld](a-new-default-is-withheld.md) instead.

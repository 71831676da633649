# An abort forgot rights that it could not give back

**Found by** a reading of the fixes to grants (by a model).

**How it showed.** A closed partition was archived in a schema that Tidemark may not use, just as a rollback began. After `abort` its owner could not read it, and no record said who else had.

**Cause.** The opening leaves such a table's rights on record, and the end of a migration deleted the record.

**Fix.** The end fails with the `GRANT` that it needs, and goes on once that is given.

**Cost.** The schema stays until then. The slot is gone already.

**Test.** `TestAbortKeepsTheRightsThatItCannotYetGiveBack`.

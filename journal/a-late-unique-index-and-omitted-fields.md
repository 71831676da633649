# One fix let a new unique index miss omitted fields again

**Found by** the tester of the schema fixes (a model).

**How it showed.** After a cutover, `CREATE UNIQUE INDEX … WHERE NOT deleted`. The application went on omitting `deleted`, and MongoDB took the same payment again and again.

**Cause.** The fix for increments of omitted defaults rewrote the test of which fields may be left out, and asked about unique indexes only for new columns. The test of the index inserted its duplicate *with* the field.

**Fix.** A field that a unique index uses is always required.

**Test.** `TestUniqueIndexAfterTheCutoverSeesOmittedDefaults` now also omits the field.

**Cost.** None.

# After recopy, a dropped column's unique index refused every second insert

**Found by** the tester of the schema fixes (a model).

**How it showed.** One deploy after a cutover dropped a `NOT NULL UNIQUE` column and halted its table with another change. After `recopy` the live collection kept the index, on a field that no new document has.

**Cause.** Only a change that is followed told the target which indexes a table no longer has. `recopy` counted on the wipe, and a live target is not wiped.

**Fix.** `recopy` goes through the same step.

**Test.** `TestRecopyDropsTheUniqueIndexOfADroppedColumn`.

**Cost.** None.

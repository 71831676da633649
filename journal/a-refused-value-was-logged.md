# A refused value was logged, and halted replay

**Found by** the tester of access rights (a model).

**How it showed.** An index's function cast a row's language to `regconfig`. An unknown one halted all replay, with the value in the log and in `status`.

**Cause.** Any error about a missing object from within a function was put down to the setup, and kept word for word.

**Fix.** Only one with a position in the function's own text is. Any other refuses its row by key, if the statement passes without rows. A function that builds SQL from a value can still show that value.

**Cost.** None.

**Test.** `TestValueThatAFunctionCannotLookUpIsRefusedByItsKeyAlone`.

# The validator refused a long text that matches its pattern

This bug is fixed for patterns whose repeats are of dots, and is otherwise open. **Found by** a tester's lead (a model).

**How it showed.** Under a check such as `note ~ '^.+@.+[.].+$'`, MongoDB refused a matching text of 40 kB.

**Cause.** PCRE backtracks, and gives up after some millions of steps. A validator that fails refuses the document.

**Fix.** A repeated dot is made lazy if only a fixed part stands between it and the next. That finds a match at once if there is one.
At first all were, and the tester of this fix (a model) found `^.*[^ ]+$` refusing 6 kB that it used to take.

**What is left.** A text that rightly does not match under `!~`, and repeated classes that overlap. Neither can be rewritten so simply. To let long texts pass unchecked would take rows that block a rollback.

**Tests.** `TestRareShapesOfTablesAndDocuments/LongTextMatchesItsPattern`, and `TestLongTextThatMissesAForbiddenPatternIsTaken`, which is expected to fail.

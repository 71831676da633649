# The validator refused a long text that matches its pattern

**Found by** a tester's lead (a model).

**How it showed.** Under a check such as `note ~ '^.+@.+[.].+$'`, MongoDB refused a matching text of 40 kB.

**Cause.** PCRE backtracks, and gives up after some millions of steps. A validator that fails refuses the document.

**Fix.** A repeated dot is made lazy if only a fixed part stands between it and the next. That finds a match at once if there is one.
At first all were, and the tester of this fix (a model) found `^.*[^ ]+$` refusing 6 kB that it used to take.

A text that rightly does not match under `!~` still had every place tried. Such a dot and its fixed part are now an atomic group, so only the first is.

**An automaton was built and undone.** The validator ran it by `$reduce` for every pattern that can read a text in several ways. It was exact, at about a second for each megabyte and on every update.
The tester of that fix (a model) found that a row with 8 MB of text, which PCRE decides at once, then took no write through the gateway. That was worse than the bug.

**What is left.** Repeated classes that overlap.

**Tests.** `TestRareShapesOfTablesAndDocuments/LongTextMatchesItsPattern`, and `TestLongTextThatMissesAForbiddenPatternIsTaken`, which compares the server's verdicts with Go's `regexp`. Its last step is expected to fail.

# The validator refused a long text that matches its pattern

**Found by** a tester's lead (a model).

**How it showed.** Under a check such as `note ~ '^.+@.+[.].+$'`, MongoDB refused a matching text of 40 kB.

**Cause.** PCRE backtracks, and gives up after some millions of steps. A validator that fails refuses the document.

**Fix.** A repeated dot is made lazy if only a fixed part stands between it and the next. That finds a match at once if there is one.
At first all were, and the tester of this fix (a model) found `^.*[^ ]+$` refusing 6 kB that it used to take.

That left a text that rightly does not match under `!~`, and repeated classes that overlap. PCRE is slow only where a pattern can read one text in several ways.
Such a pattern now becomes a deterministic automaton, which the validator runs by `$reduce` over any text of more than 64 bytes. A pattern that needs over 1,000 states, or a check that would nest too deeply, stays with PCRE.

**Cost.** About 0.8 ms for each kilobyte that the automaton reads, and seven times that where MongoDB explains a refusal. Other patterns cost what they did.

**Tests.** `TestRareShapesOfTablesAndDocuments/LongTextMatchesItsPattern`, and `TestLongTextThatMissesAForbiddenPatternIsTaken`, which compares the server's verdicts with Go's `regexp`.

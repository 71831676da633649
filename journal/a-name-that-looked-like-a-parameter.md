# A column's name looked like a parameter

**Found by** the tester of PostgreSQL's fixes (a model).

**How it showed.** Replay stalled on a table that calls its owner's function and has a column named `a $1::text[] b`.

**Cause.** A confined statement's parameters were replaced within quoted names too.

**Fix.** Whatever is quoted stays as it is.

**Test.** `TestConfinedReplayTakesAnyNameOfAColumn`.

# `dismiss` altered the values that it printed for the last time

**Found by** the tester of the operator's tools (a model).

**How it showed.** A foreign write held U+0092. `dismiss` printed U+FFFD in its place, and removed the only copy.

**Cause.** Output replaces control characters, and only `kept` escaped its values first.

**Fix.** All output escapes them as JSON does, so keys keep their meaning too.

**Test.** `TestDismissPrintsControlCharactersAsJSONHasThem`.

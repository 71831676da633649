# An implicit cast to text failed the start

**Found by** the tester who worked from public reports (a model).

**How it showed.** With an implicit cast from `integer` to `text`, `check` passed and `start` failed with "operator is not unique".

**Cause.** Tidemark's SQL joined numbers to text with `||`, which such a cast makes ambiguous.

**Fix.** Those places use `concat` or an explicit cast, which give the same text. It costs nothing.

**Test.** `TestImplicitCastsMakeNoStatementAmbiguous` goes there and back under 24 such casts.

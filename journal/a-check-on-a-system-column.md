# A check on `tableoid` stopped every reading of the catalog

**Found by** the review of the code (a model).

**How it showed.** After such a check was added, no change of any table was followed, and the rollback failed with "cache lookup failed".

**Cause.** Expressions are printed against a view, to lock no table, and a view has no system columns.

**Fix.** An expression that reads one is not printed. No validator could keep it, so the application takes it over by name. That costs nothing else.

**Test.** `TestExpressionOverASystemColumnIsTakenOver`.

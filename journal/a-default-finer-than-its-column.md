# A default with more digits than its column

Found by the tester of the fixes (a model).

**How it showed.** A document that omitted a `numeric(8,2) DEFAULT 0.001` came back as null. One that omitted a `timestamptz(0)` whose default has a fraction blocked the rollback.

**Cause.** PostgreSQL rounds a default as it stores it. Tidemark took the first as no constant, and the second unrounded.

**Fix.** Both are rounded as the server does. The time is rounded where documents are read, so that it holds for stored plans too. A plan that has no default for the number keeps none, since its documents have stood for null.

**Test.** `TestOmittedFieldTakesItsDefaultAsTheColumnRoundsIt`.

**Cost.** None.

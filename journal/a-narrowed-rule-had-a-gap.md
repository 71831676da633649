# A rule that lost a column had a gap, and took duplicates

**Found by** the tester of the fixes to indexes (a model). It came with the fix that drops a dropped column's index at once, and was never released.

**How it showed.** With MongoDB live, `UNIQUE (tenant, email)` became `UNIQUE (email)`, and `tenant` was dropped. About 100 emails were acknowledged twice. The new index could then not be built, and the rollback was refused.

**Cause.** The old index went with its column. It had still held new documents, which all lack `tenant`, to the new rule.

**Fix.** An index of a dropped column goes at once only if it shares no field with a rule that stays. Any other waits for its successor, as a changed one does.

**Test.** `TestRuleThatLosesAColumnHoldsUntilItsSuccessorIsBuilt`.

**What is left.** Until the new index is built, a new document can still take the email of an old one, which has its `tenant`. That is so for any new rule while MongoDB is live.

**Cost.** Such an index may refuse what the source allows for as long as the build takes.

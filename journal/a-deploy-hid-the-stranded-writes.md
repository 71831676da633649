# A deploy in an outage kept the stranded writes from being listed

**Found by** a tester of the operator's tools (a model).

**How it showed.** After `rollback --without-target`, a column was dropped on PostgreSQL. When MongoDB was back, `stranded` said "not known yet" for good, and only `abort --without-target` was left.

**Cause.** The list looked its keys up on the source under the plan's definition, and retried the refusal. The plan follows a change only once the target has rejoined, which needs the list. The comparison of keys that were known to differ had the same lookup.

**Fix.** A table that the source has altered or dropped is passed over, so its keys are `unknown`. The target's rows of its doubted keys are kept without a comparison.

**Cost.** None.

**Test.** `TestStrandedWritesAreListedAndHeldBackWhereTheSourceHasMovedOn` drops a column and a table. Without the fix it waits for the list in vain.

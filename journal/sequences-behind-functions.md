# A sequence behind a function or a trigger gave out used numbers

Found by the review of the manual's limits (a model).

**How it showed.** A column was filled by `DEFAULT next_id()`, or by a trigger, from a sequence that it did not own. After a rollback the sequence gave out the numbers that the target had used. `check` only warned.

**Cause.** Only a `nextval` in the default itself was seen.

**Fix.** A function that only returns `nextval` counts as that call, also inside a larger default. So does a trigger that only assigns `nextval` to a column.
The function's text is matched and never run. A sequence on which the migration's user lacks the owner's rights is passed over, since marking it would stop replay.

**A failed attempt.** The first fix took every such assignment in a trigger's text. The tester of the fixes (a model) showed that two sequences in two branches were then each moved past the other's numbers,
and that a function which was replaced went unnoticed. The whole text must now have the plain form, and each batch checks the functions' versions: `TestSequenceOfAReplacedFunctionMovesPastLaterValues`.

**Left.** No number can be read back from a hash, or from what a function computes. Trying values of the sequence against the column has no end that proves anything.
Refusing the rollback would take it away when it is needed. So the file has to [accept such a column by name](what-only-postgresql-does.md), and the operator calls `setval`.

**Tests.** `TestSequenceBehindAFunctionOrATriggerMovesPastReplayedValues`, `TestSequenceOfAStrangerBehindAFunctionHoldsUpNoReplay`.

**Cost.** Replay marks these sequences as it does the others, and each batch of the way back reads a few more rows of the catalog.

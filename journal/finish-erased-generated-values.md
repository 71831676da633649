# After `finish`, a gateway write erased a generated value

This bug is fixed for plain arithmetic and joined texts on MongoDB, and is otherwise open. **Found by** the tester of the operator's tools (a model).

**How it showed.** `available` was generated as `bal - held`. After `finish` an `add` to `bal` was acknowledged, and stored null there. So did one before `finish` while PostgreSQL was out of reach.

**Cause.** Only PostgreSQL computed such a value, and without it null took the place of a stale one.

**Fix.** The plan already has the expressions that the validator checks. Where PostgreSQL cannot be asked, the MongoDB side now works out those of `+`, `-`, `*`, `||` and `COALESCE` itself.

**What is left.** Any other expression, one that needs rounding, and every one on the built-in document store still get null. Refusing such writes would stop an application at `finish`, which cannot name the column before then. That was not built.

**Cost.** None where PostgreSQL answers.

**Tests.** `TestGatewayChangesOnlyWhatItNames/*/AndWhatIsComputedFromIt`, and `TestWriteAfterFinishErasesNoValueThatOnlyPostgresComputes`, which is expected to fail.

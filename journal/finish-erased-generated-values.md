# After `finish`, a gateway write erased a generated value

This bug is fixed on MongoDB, and open on the built-in document store. **Found by** the tester of the operator's tools (a model).

**How it showed.** `available` was generated as `bal - held`. After `finish` an `add` to `bal` was acknowledged, and stored null there. So did one before `finish` while PostgreSQL was out of reach, or, as the tester of the core (a model) found, just as any revision of the plan replaced the connection to it.

**Cause.** Only PostgreSQL computed such a value, and without it null took the place of a stale one.

**Fix.** The plan already has the expressions that the validator checks. Where PostgreSQL cannot be asked, the MongoDB side now works out those of `+`, `-`, `*`, `||` and `COALESCE` itself.
It rounds as PostgreSQL does, and reads inputs that are mapped `as: string`.
For any other expression the write is `unavailable` before `finish`. After it, a write that would erase the value is `invalid` unless it gives one. A `put` with the value works on both sides of `finish`, so an application can prepare.

**What is left.** The built-in store runs each op within a shard, which cannot ask PostgreSQL, and has no conditional write by which the gateway could. Refusing every `add` to an input there would stop payments.

**Cost.** Those writes stop while PostgreSQL is down, and after `finish` until the application gives the value.

**Tests.** `TestGatewayChangesOnlyWhatItNames/*/AndWhatIsComputedFromIt`, `TestWriteAfterFinishErasesNoValueThatOnlyPostgresComputes`, `TestGatewayComputesFromStringsAndRoundsAfterFinish`, and `TestAddErasesNoGeneratedValue`, which is expected to fail.

# After `finish`, a gateway write erased a generated value

**Found by** the tester of the operator's tools (a model).

**How it showed.** `available` was generated as `bal - held`. After `finish` an `add` to `bal` was acknowledged, and stored null there. So did one before `finish` while PostgreSQL was out of reach, or, as the tester of the core (a model) found, just as any revision of the plan replaced the connection to it.

**Cause.** Only PostgreSQL computed such a value, and without it null took the place of a stale one.

**Fix.** The plan already has the expressions that the validator checks. Where PostgreSQL cannot be asked, the MongoDB side now works out those of `+`, `-`, `*`, `||` and `COALESCE` itself.
It rounds as PostgreSQL does, and reads inputs that are mapped `as: string`.
For any other expression the write is `unavailable` before `finish`. After it, a write that would erase the value is `invalid` unless it gives one. A `put` with the value works on both sides of `finish`, so an application can prepare.

**On the built-in store** a shard runs each op, and cannot ask PostgreSQL. So the connector now reads the documents, works the write out as on MongoDB, and has the shard swap each only if it is unchanged. A batch's transactions count on one another, so a hot row takes many in one round.
That costs such a table's writes a read. The replica log went to format 3 for the new rule. Computing in the shard was dropped, since its log would then depend on the mapping's code.

**More forms.** The tester of the clients' records (a model) showed that `-x`, dates, floats and a `varchar` result were not computed, because no validator checks those, and that a new row got null in silence.
The plan now has such expressions for the gateway alone. A new row must give a value that cannot be computed, unless an input is null.

**Those fixes made two bugs,** which a tester of the fixes (a model) found.
A gateway's own calls spoiled each other's swaps, and up to 16% of transfers among nine accounts ran out of time. They now take turns by key. In two runs with three gateways none failed and the slowest took 2.9 s, at about a sixth of a plain table's rate. Different gateways still race.
And a plan that an earlier release finished lacks expressions, all of them on the built-in store, so the upgrade stopped payments. The leader now reads them from the closed tables.

That tester also found four plain forms refused: a text joined to a number or a `char`, and a double stored as `numeric` or `real`. They are now computed.

**What is left.** No plan has a generated column's `NOT NULL`, so after `finish` a null result is stored; there was no time to try that. If that source is gone, or the tables went to an earlier target, the application must give those values.

**Cost.** Those writes stop while PostgreSQL is down, and after `finish` until the application gives the value.

**Tests.** `TestGatewayChangesOnlyWhatItNames/*/AndWhatIsComputedFromIt`, `TestWriteAfterFinishErasesNoValueThatOnlyPostgresComputes`, `computed_after_finish_test.go` and `erased_generated_test.go`.

**The limits of a column ended with `finish` too.** One switch in the gateway stood for two things: that a value must fit its column, and that PostgreSQL can be asked. Only the second ends, so the gateway stored eight characters in a `varchar(3)`.
It now keeps whatever it can check from the plan. The price is that an enum gets no new label through the gateway after `finish`.

A generated column's `NOT NULL` was in no plan, since `NotNull` makes the validator require the field, and a driver need not write that one. It has a mark of its own, which only the computing reads.
The leader adds it to a finished migration's plan where it adds the expressions. `TestGatewayComputesMixedTypesAndKeepsNotNullAfterFinish` and `TestGatewayKeepsTheColumnsLimitsAfterFinishAndInTheNextWave` failed before.

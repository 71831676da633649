# The gateway refuses a number for a column that was just widened

**Open. Found by** the tester of the core (a model).

**How it shows.** For up to 3 s after `int` becomes `bigint`, or `numeric(10,2)` becomes `numeric`, a value that only the new type holds is `invalid`. Nothing is written. v0.3.0 does the same.

**Cause.** The gateway parses a number by the type and the scale in its plan, before it asks any side.

**What was tried.** No fix, for lack of time. The gateway would have to describe the table before such a refusal, and answer `unavailable` if it has changed.

**Test.** `TestGatewayTakesANumberForAColumnThatWasJustWidened`, which is expected to fail.

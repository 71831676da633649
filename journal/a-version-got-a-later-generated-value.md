# A version got a later generated value

**Found by** the developers (models), who had left it as a known issue.

**How it showed.** On PostgreSQL 15, only some rows of an `every_version` table called a function that could not be run for replay. `check` passed, and such a row's earlier version got the latest one's value.

**Cause.** The server's refusal was swallowed, [to keep the log going](a-generated-columns-function-halted-the-log.md).

**Fix.** It halts replay before that version, which the log keeps. A `GRANT` and `resume` then give the right value. No check could see it beforehand: the catalog does not list what a function's body calls.

**Cost.** The other tables' replay waits too, even if the risk was accepted by name.

**Test.** `TestFunctionOutOfReachThatOnlySomeRowsCallCostsNoVersionItsValue`.

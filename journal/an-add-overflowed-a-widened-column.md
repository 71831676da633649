# An add overflowed a column that had just been widened

**Found by** the tester of the core (a model).

**How it showed.** For some seconds after `ALTER … TYPE bigint`, an `add` past the old range got `overflow`, which is final, whichever side was live.

**Cause.** The gateway asked whether a table had just changed only for the values that it refused itself. A sum is refused by the side.

**Fix.** An overflow in a table with a narrow integer gets the same question. If the column has another type now, the transaction waits for the plan. Otherwise it runs again, and that answer stands.

**Cost.** A question and a second try for each such overflow.

**Test.** `TestAddIsTakenRightAfterItsColumnIsWidened`.

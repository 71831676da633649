# The Node.js client committed a part of a transaction that had failed

**Found by** a tester (a model).

**How it showed.** The work awaited two parts with `Promise.all`, and one threw. In 20 of 20 failed calls PostgreSQL kept the other's insert.

**Cause.** The other part still had the connection, and its next statement came after the `ROLLBACK`. A MongoDB session has the same gap after its abort.

**Fix.** The work gets a proxy of the connection or the session, which refuses every call from the moment that the work has ended.

**Test.** `TestEachClientKeepsARouteOnlyWhileThatCannotBeWrong`, on both sides.

**Cost.** A statement that the work sends after it has returned now fails.

# A `leave` waited for a dead target

**Found by** the tester of the operator's tools (a model).

**How it showed.** MongoDB was killed just after a `leave` was decided. The route named PostgreSQL, which had every write, and which refused the table until MongoDB was back.

**Cause.** The table was opened only after the attempt had been carried out on both sides.

**Fix.** If carrying out fails or takes over 2 s, any control node opens the table on the source alone. The target is closed by then, and yields the collection before it opens again.

**What is left.** It does so only if the file excludes every table that would open, since a record that was put back must open no other. Otherwise it waits for the target, as before.

**Test.** `TestTableThatHasLeftOpensThoughMongoDBIsLostAtTheDecision`.

**Cost.** None in a healthy `leave`.

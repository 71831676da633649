# Many grants made every cutover run out of time

**Found by** the tester of stress (a model).

**How it showed.** With 900 tables of 12 partitions and 5 users, the dry run passed, and every cutover held writes for 2.5 s and was given up.

**Cause.** Closing revokes each grant and leaves a placeholder, within the pause. One statement for all of a table's grantees was enough for 900 plain tables and 50 users. On the 11,700 it still took 3.4 s.

**A fix that was undone.** From 2,000 grants on, they change before the pause, in a transaction that stays open. The fence's move joins it and commits it, so both still change at one instant, and the move looks for whatever is left.
If the transaction is lost, or another control node carries the switch out, the move does all the work as before. It gives way to any `GRANT` or `TRUNCATE` that waits for it.
Revoking after the target has opened would let `COPY … TO` read stale rows, and revoking the schema's `USAGE` would close other tables too.

In two runs on three busy cores, that cutover paused for 2.1 and 1.9 s. One rollback paused for 0.6 s.

The tester of that fix (a model) found that `leave` took the transaction for a report on its table, which was mended. It then found worse, on 900 tables with 400 users.
An `ANALYZE` beside a rollback made the transaction give way. The rollback was decided all the same, and the opening had all the grants to make, for which its 10 s were too few at every try. Neither side took a payment in the 60 s that were watched.

A cutover that is given up does less harm, so the fix was taken out, and **the bug is open**.

**A second try** had the seal fail if the transaction was lost, and keep it from then on. That worked. On 900 tables with 400 users the close took 0.2 s in place of 17.6.
But a cutover that is given up after its close has nothing staged to open with, and that opening took 16 s. A rollback whose leader dies has the same work. A longer limit would only let such a stall end, so this was dropped too.

**Tests.** `TestSideWithVeryManyGrantsClosesWithinThePause` is expected to fail. `TestLooksAtAClosedSideAddNothingToItsRecord` shows that the grants to give back do not grow with the time since the cutover.

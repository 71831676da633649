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

A cutover that is given up does less harm, so the fix was taken out.

**A second try** had the seal fail if the transaction was lost, and keep it from then on. That worked. On 900 tables with 400 users the close took 0.2 s in place of 17.6.
But a cutover that is given up after its close has nothing staged to open with, and that opening took 16 s. A rollback whose leader dies has the same work. A longer limit would only let such a stall end, so this was dropped too.

**The third try is built: a role for each grantee.** Both earlier ones failed on the opening, which cannot be given up, and had nothing staged. So what is staged must be committed, and must serve either direction.
The rights that a closing would take go to a role of Tidemark's, a gate, and the fence only grants or revokes its membership. We had turned this down for three reasons.

| Objection | Answer |
|---|---|
| It needs `CREATEROLE` | Only from 20,000 grants on is it used, and only from 60,000 asked for. Those are about 0.8 and 2.5 s by the figures above |
| It changes a live side's rights and dumps | Only around a switch. The event triggers stay meanwhile, and give a table its own rights back before a `GRANT` or `REVOKE` on it. Without them a revoke would be lost |
| It cannot stand in for `PUBLIC` | Such a table is left to the pause. Too many of them refuse the cutover before it |

A closed side keeps its gates, since a rollback without the target has no time to prepare. Which tables have gates is read from `pg_shdepend`, so no record can go stale in a restore.
If a membership cannot be changed, the fence does the work the old way.

On 900 tables of 12 partitions with five users, a cutover paused for 0.83 s and its command took 14 s. The rollback paused for 0.47 s. That is one run on five cores.
The next cutover was refused, because the moved grants had changed the catalogs, and reading those again outlasted the checks' 5 s. They are now read before those. Two cutovers then paused for 1.2 and 1.6 s, and two rollbacks for 0.5 and 0.7 s, on a busier machine.

**Tests.** `TestSideWithVeryManyGrantsClosesWithinThePause` wants the pause to write no table's rights, where it used to time the closing. `TestLooksAtAClosedSideAddNothingToItsRecord` shows that the grants to give back do not grow with the time since the cutover.

**A gate outlived `DROP OWNED`**, found a tester (a model): that takes the placeholders with no `REVOKE`, and the user went on reading a live side through its gate. An event trigger, and each look at a closed side, now take from the gates what their holders would not have.
Doing so in the opening would put the work back into the pause. What fires no event trigger can therefore still be late around a switch.

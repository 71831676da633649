# Keys that have no row to lock

**The problem.** On PostgreSQL a gateway transaction that writes locks the rows that it reads, and [looks again](a-writing-transaction-saw-half-a-payment.md) at the keys that had none. Three things got past that look:

1. A later write of the key took over a driver's new row, which then passed for the transaction's own.
2. Two transactions, whose triggers each insert what the other reads, both looked before either had committed.
3. A row came after the lock was tried, was read, and went before the look.

**Options.** Only the last was built. The others were turned down by reasoning, with no run.

| Option | Why not |
|---|---|
| A plain `INSERT` for a `put` of a key that was absent | It closes the first hole for `put` alone. An `update`, an `add` and a `delete` take the row over too, as the new test showed on the old code |
| `SERIALIZABLE` | Its snapshot is taken by the first statement, before the wait for the gateway's own locks. Each transaction that queued for a hot account would fail with 40001, and one at that level has no guarantee against one at a lower level |
| Have each op test the row's `xmin` | The application's role may have grants on columns only, which do not cover `xmin` |
| Take the locks first, and write the ops' statements for what was found | Chosen |

**The fix.** An op on a key that had no row finds only a row of the transaction's own. Whether there is one is asked just before, with Tidemark's rights, and nobody else can change that answer.
The second look is one statement, so one snapshot. The transaction thus stands at that instant: its rows are locked, and its absent keys are absent. A `delete` that found nothing joins the same look.

A look cannot see an insert that is not committed. So each writer takes a shared advisory lock with its `COMMIT`, and one that has to look takes it alone first.
It does so only in a database with a trigger, a rule or a foreign key that moves keys. A key that the transaction goes on to `put` or `insert` needs no look, since its own row keeps rivals out.

**Cost.** One more round trip for a transaction that both gets and writes. In a database with triggers, those that find a key absent and leave it so commit one at a time. Neither was timed.
What a trigger itself reads and writes is at `READ COMMITTED`, as for any client.

**Tests.** `TestPutOverwritesNoDriversRowThatItsTransactionReadAsAbsent`, `TestNoWriteTakesOverADriversRowThatItsTransactionReadAsAbsent`, `TestTriggersInsertsAllowNoWriteSkew`, `TestTransactionThatWritesSeesNoHalfOfAPaymentThatComesAndGoes`, and `TestTransactionReadsItsOwnNewRowUnderGrantsOnColumns` for what must go on working.

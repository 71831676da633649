# A write that was never applied was answered `exists`

**Found by** the tester of the core (a model).

**How it showed.** A transaction inserted its id, deleted an invoice, inserted the invoice and its line again, and debited an account that could not pay. It was answered `exists`, which the manual says to take for success after `outcome_unknown`. Its id was on neither side.

**Cause.** After a refusal the gateway [looks for the rows that the transaction inserts](a-resend-with-its-id-last.md), and says `exists` if one is there. It left out the rows that the transaction deletes by name, but not those that go with a deleted parent.

**Fix.** It also leaves out a row that an earlier delete can take along. The gateway knows that of embedded tables, and PostgreSQL looks up its cascades within the same read.

The tester proposed asking for all the rows. That had been tried, and missed a payment whose outbox row had been relayed. Doing so only after a delete would bring that bug back for a payment that consumes a hold.

The first form of this fix left such rows out altogether. Its tester (a model) showed a payment whose id was in a table that an unrelated delete could cascade to, and its resend heard `invalid`. So after a delete the gateway also says `exists` if every inserted row is there.

**Cost.** A short query of `pg_constraint` within that read, for a refused transaction that inserts after a delete.

**What is left.** A trigger that deletes a row which the transaction then inserts has the same effect. A resend is still declined if its id follows a delete that can cascade to that table, and another of its rows has been removed since. Inserting the id first avoids both.

**Test.** `TestGatewayTakesNoRowForAnotherOrForNone`.

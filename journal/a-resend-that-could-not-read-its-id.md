# A resent payment heard that it was declined, where its id could not be read

**Found by** the tester of the clients (a model).

**How it showed.** On MongoDB the application had only `insert` on its table of payments, which is all that the manual asks. A payment used up the balance and was sent again. The gateway answered `invalid`, with `applied: no`.

**Cause.** The [search for the id](a-resend-with-its-id-last.md) ran as a `get` under the application's rights, and a refused search counted as no row.

**Fix.** That read needs the rights of the insert that it stands for. It tells no more than the insert would, and its rows go to nobody. It costs nothing. On PostgreSQL an insert needs `SELECT` anyway.

**Test.** `TestGatewayTakesNoRowForAnotherOrForNone`.

# One held row stops a gateway's other writes

**Found by** the tester of the gateway (a model).

**How it showed.** While a driver held one account that eight of the gateway's clients wanted, writes to other rows waited or failed.

**Cause.** On MongoDB a batch shares one transaction, which is run again whole after each conflict. On PostgreSQL the waiters fill the eight connections.

**Fix.** A transaction that has waited half a second for a row leaves its batch, for the queue that the row store's slow writes already had.
MongoDB does not say which document is held, so the group is run in halves. On PostgreSQL the waiters get at most half of the connections.

**What is left.** The batch in which a waiter first comes is still half a second late. On MongoDB, writes that also read take turns, and wait together.

**Cost.** None while no row is held.

**Tests.** `TestRowThatADriverHoldsDelaysNoOther`, `TestRowThatASessionHoldsDelaysNoOther`.

# One held row stops a gateway's other writes

**Found by** the tester of the gateway (a model).

**How it showed.** While a driver held one account that eight of the gateway's clients wanted, writes to other rows waited or failed.

**Cause.** On MongoDB a batch shares one transaction, which is run again whole after each conflict. On PostgreSQL the waiters fill the eight connections.

**Fix.** A transaction that has waited half a second for a row leaves its batch, for the queue that the row store's slow writes already had.
MongoDB does not say which document is held, so the group is run in halves. On PostgreSQL the waiters get at most half of the connections.

**A hot row.** The tester of the clients and connectors (a model) then sent the held row 50 new payments a second. Each waited its own half second on a connection, so a quarter of the other rows' writes failed.
The gateway now remembers a row with which three transactions have waited in vain, and sends its writes straight to the slow queue until one succeeds. One would not do, since a transfer's other account would count as held too.

**A locked table.** Calls for many rows of a locked table still filled PostgreSQL's connections, since each row had to be found out by itself. Three ways were weighed, and the last was built.

| Option | Verdict |
|---|---|
| Ask `pg_locks` which table is locked | Misses a locked partition, a bulk update, and a table that a foreign key or a trigger reaches |
| Send a table's calls to the slow queue after three waits | A free row of that table would queue behind the waiters, and a transfer would take its other table along |
| Keep transactions apart by kind: the tables that they name, and whether they write | A kind that has run into a lock's timeout within 2 s has queues of its own, and six of the eight connections. Those that have themselves waited get three of them |

The connector remembers the kinds, and not the gateway, because the calls that are already waiting for a connection have to give way too. Reads needed the same, which the first test had not tried: `TestTableThatASessionLocksFailsNoWriteOfAnother`.

**What is left.** Calls of the same kind wait together while many different rows are held. The batch in which a waiter first comes is still half a second late. On MongoDB, writes that also read take turns, and wait together.

**Cost.** None while no row is held.

**Tests.** `TestRowThatADriverHoldsDelaysNoOther`, `TestRowThatASessionHoldsDelaysNoOther`, `TestHotRowThatASessionHoldsFailsNoWriteOfAnother`.

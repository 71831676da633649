# One held row stops a gateway's other writes

**Found by** the tester of the gateway (a model).

**How it showed.** While a driver held one account that eight of the gateway's clients wanted, writes to other rows waited or failed.

**Cause.** On MongoDB a batch shares one transaction, which is run again whole after each conflict. On PostgreSQL the waiters fill the eight connections.

**Fix.** None has been tried. The bug is open.

**Test.** `TestRowThatADriverHoldsDelaysNoOther` is expected to fail. It covers only MongoDB.

# A silent standby at the head of the URL held up every connection

**Found by** the tester of clients' histories (a model).

**How it showed.** A rollback stopped writes for 12 s and printed 193 ms. Later switches were refused while `status` said ready.

**Cause.** The driver tries a URL's hosts in turn, so each new connection waited 5 s for the silent one.

**Fix.** The hosts are asked at the same time, by the survey that [tells primaries apart](two-postgresql-primaries.md), and a connection goes straight to the primary. A host that falls silent is waited for once, for half a second.

**Cost.** A new connection waits for one round trip to the farthest host that answers.

**Test.** `TestSilentHostAndSecondAddressOfThePrimaryAreInNobodysWay`.

# One refusal shut a gateway

**Found by** the tester of the core (a model).

**How it showed.** After one transaction that also named a table of a wave to another store, a gateway answered `switching` for all of the present migration's tables.

**Cause.** The row store refused with the earlier migration's retired fence. The gateway took its attempt for the present one's, so the live fence looked out of date.

**Fix.** A retired fence's attempt counts only if all of the transaction's tables are the migration's.

**Test.** `TestEarlierWavesFenceDoesNotShutThePresentOne`.

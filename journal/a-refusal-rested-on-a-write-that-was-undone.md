# A refusal on MongoDB rested on a write that a failover undid

**Found by** the tester of clients' records (a model).

**How it showed.** A replica set's primary lost its secondaries. A payment got `outcome_unknown`. A second with the same unique reference got `invalid`, not retryable.
The primary then died, and no row with that reference was on either side. An application would take the refusal for "already paid".

**Cause.** A transaction reads what no majority has yet, and only its commit waits for one. The gateway commits its own refusals for that reason.
But an error of MongoDB's, from a unique index or a validator, aborts the transaction.

**Fix.** After such an error the gateway writes a note to a majority, and runs the transaction again. Only a second refusal counts.
If the first rested on a write that stayed, it was true when it was made. Otherwise the second would have to rest on another write that a second failover undoes, within one request.

**What was rejected.** The note alone: it can succeed on the new primary, after the refusal came from the old one.

**Test.** `TestNoRefusalRestsOnAWriteThatAMajorityLacks`.

**Cost.** A transaction that MongoDB refuses runs once more, after a write to a majority.

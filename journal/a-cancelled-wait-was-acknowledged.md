# A commit whose wait for the standby was cancelled was acknowledged

**Found by** the tester who checked clients' records (a model).

**How it showed.** `pg_cancel_backend` ended a wait for the synchronous standby. The gateway answered 200, and a failover lost the payment.

**Cause.** PostgreSQL gives such a COMMIT success and a warning, and the gateway read no warnings.

**Fix.** After that warning a write is `outcome_unknown`, and a read or a refusal is `unavailable`.

**Cost.** None.

**Test.** `TestGatewayGivesNoAnswerWhoseWaitForTheStandbyWasCancelled`.

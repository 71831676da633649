# The gateway said `forbidden` on a table that opened late

**Found by** the tester of the clients' records (a model). It came with the fix that lets a side open without waiting for an `ALTER TABLE`.

**How it showed.** A cutover was given up while an `ALTER TABLE` was open. The payments that had been held got `forbidden`, which is not retryable.

**Cause.** The opening left that table's rights for the leader's next look, and the gateway took their absence for the user's own.

**Fix.** Before it says `forbidden`, the gateway asks whether the live side still has a closed table. Any counts, since a trigger may reach it. If so, the transaction is held, and is `unavailable` after 4 s. The one retry that there already was covers a table that opens in between.

**Cost.** One round trip for each such refusal.

**Test.** `TestGatewayMayRetryOnATableThatAnOpeningHasLeftForLater`, for a cutover that is given up and for a rollback.

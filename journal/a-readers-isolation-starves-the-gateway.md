# A reading user's isolation starves the gateway

**Found by** the tester of the clients' records (a model). It came with the fix that made the gateway as strict as the application.

**How it showed.** One of `app_users` only reads, and defaults to `REPEATABLE READ`. Drivers paid into one row 7,400 times, and every payment of the gateway's to it got `unavailable`.

**Cause.** The gateway's writes are serializable if any of those users is strict. Each try takes its snapshot, queues for the row, and so fails.

**Fix.** The statement that picks a transaction's user also reads that user's default. The level must be chosen before that, so the gateway guesses it from the last write with the same needs, and tries again if it was wrong.
To count only the users who may write was dropped: a connection that is made while the side is closed sees none.

**Cost.** Two short statements for each write, in the same round trip, and a second try after a wrong guess.

**Tests.** `TestIsolationOfAUserThatOnlyReadsBindsNoWriteOfTheGateway` and `TestOpenSessionsOfTheGatewayFollowTheDefaultsOfTheUserThatTheyActAs`.

# A reading user's isolation starves the gateway

**Found by** the tester of the clients' records (a model). It came with the fix that made the gateway as strict as the application. **It is open.**

**How it showed.** One of `app_users` only reads, and defaults to `REPEATABLE READ`. Drivers paid into one row 7,400 times, and every payment of the gateway's to it got `unavailable`.

**Cause.** The gateway's writes are serializable if any of those users is strict. Each try takes its snapshot, queues for the row, and so fails.

**Not done.** To count only the users who may write was weighed. A connection learns that as it is made, and one that is made while the side is closed could then be less strict than the application after a rollback. The level should be that of the role under which each transaction runs.

**Test.** `TestIsolationOfAUserThatOnlyReadsBindsNoWriteOfTheGateway` is expected to fail.

# An error after the commit ran a payment again

**Found by** the tester of PostgreSQL (a model).

**How it showed.** One acknowledged `add 100` gave 400, while `VACUUM FULL pg_proc` waited behind a backup.

**Cause.** The gateway sends `COMMIT` and a query for the log's position in one message. Planning the query timed out on the catalog's lock.
That was taken for the commit's lock timeout, after which a transaction is run again.

**Fix.** The results are read one by one. Once the server has answered the `COMMIT`, the transaction is never refused or run again: only the query is repeated, and any other failure of it is an unknown outcome.
The loop that tries again now does so only after a refusal. Replay, the other caller that commits, is guarded by its cursor.

Answering with success and no position was considered. A position of zero would be a wrong answer of its own.

**Test.** `TestErrorAfterACommitDoesNotRunTheTransactionAgain` holds the commit in a deferred trigger until the catalog's lock is asked for. Without the fix the balance is 200.

**Cost.** None.

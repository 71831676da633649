# A pooler's open transaction went on reading a closed table

**Found by** a reading of the manual and the journal (by a model), and then shown on a real server.

**How it showed.** A session logged in as a superuser, set the application's role, and kept a transaction open. Its prepared statement was answered after the cutover.

**Cause.** The close spares superusers' sessions, since it cannot see their role, and a transaction that takes no new lock hears of no new guard.

**Fix.** If a superuser's session has a lock on a table, the close fills the queue of changes to the catalogs, [as for a standby](an-open-transaction-on-a-standby.md). The session plans again, and the guard judges its role.
Ending such sessions would end a superuser's `pg_dump`, and only a superuser may do it.

**What is left.** That way's limits: a cursor reads on in the snapshot that it has, and after a close of hundreds of tables the signal can be missed.

**Cost.** Ten local commits in the pause of such a cutover.

**Test.** `TestOpenTransactionOfAPoolerThatSetsARoleHearsOfTheClose`.

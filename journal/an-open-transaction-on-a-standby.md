# An open transaction on a hot standby went on reading the closed tables

**Found by** the tester of PostgreSQL (a model).

**How it showed.** A prepared `SELECT` in an open READ COMMITTED transaction on a standby answered 300 of 300 reads with stale rows, after the standby had replayed the close.

**Cause.** A statement that is planned already takes no new lock, so the session hears of no new guard. The close ends such sessions only on the primary.

**Fix.** Once the side is closed, Tidemark ends them on every standby that it can find or is given, as soon as that has replayed the close.

**Test.** `TestOpenTransactionOnAStandbyIsEndedAfterTheClose`.

**Cost.** A connection to each standby after a cutover.

## A standby out of reach

One on another port, or behind a firewall, went on answering for as long as the transaction lasted. Only the log reaches it, and two things in the log reach a session.

| Way | What it does | Its limit |
|---|---|---|
| Changes to a catalog | The server signals a session that is 2,048 of them behind, and it reads them even while idle in a transaction. The close now makes 2,560, in ten commits. The next statement is planned again and refused | A session that falls 4,096 behind before its signal gets none: after a close of hundreds of tables, or on a standby that replays the ten at once. A cursor is never planned again |
| An exclusive lock | The standby ends whoever is in its way | It first waits for `max_standby_streaming_delay`, 30 s by default, and replays nothing meanwhile |

Both were built, and the lock was [undone](a-check-on-each-closed-table.md). Refusing the cutover while a standby has not confirmed would turn away every standby on another port, and one that is cascaded does not show at all.
A lock ahead of the close would hold a standby open for 30 s to every new session too.

**Test.** `TestOpenTransactionsOnAStandbyOutOfReachHearOfTheClose`.

**Cost.** Ten local commits in a cutover's pause, if a standby is streaming.

## What the first way misses

A cursor on such a standby reads until its transaction ends, and under lag so does a prepared statement.

**With no Tidemark,** on PostgreSQL 18 with one asynchronous standby: a transaction there opened a cursor and ran a prepared statement. The primary then set each balance from 0 to 5 and revoked the user's rights, and the standby replayed both.
The cursor gave 0, and the prepared statement was still answered. With replay paused and the balances set to 9, a new session read 5. So a cursor keeps its snapshot, and such a standby promises nobody an acknowledged write.

**One kind of standby does promise that:** a synchronous one under `remote_apply`. If Tidemark cannot reach it, that is now a risk, which `check` and a cutover refuse until it is accepted.
A standby is matched to its row in `pg_stat_replication` by the name that it gives in `pg_stat_wal_receiver`. The setting is read from the server, the databases and the roles. One that a client sets for itself cannot be seen.

Refusing every standby out of reach was weighed again. It turns away one on another port, as in the script that first showed this bug, and a managed service's replicas.

`tidemark_standbys` was also a hole. The manual offers it to spare a standby that serves the application, and that very standby was then never closed. A switch now goes to every standby that it can find.

**Tests.** `TestStandbyThatPromisesFreshReadsHasToBeWithinReach`, `TestStandbyThatIsSparedTidemarksWorkIsClosedToo`. They replace the test that expected a cursor on any standby to be ended.

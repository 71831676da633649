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

**What is left.** A transaction that the first way misses reads until it ends: `TestOpenTransactionOnAStandbyOutOfReachIsEndedAfterTheClose` is expected to fail. A `WITH HOLD` cursor keeps rows that it read while the side was live.

**Cost.** Ten local commits in a cutover's pause, if a standby is streaming.

# An open transaction on a hot standby went on reading the closed tables

**Found by** the tester of PostgreSQL (a model).

**How it showed.** A prepared `SELECT` in an open READ COMMITTED transaction on a standby answered 300 of 300 reads with stale rows, after the standby had replayed the close.

**Cause.** A statement that is planned already takes no new lock, so the session hears of no new guard. The close ends such sessions only on the primary.

**Fix.** Once the side is closed, Tidemark ends them on every standby that it can find or is given, as soon as that has replayed the close.
An exclusive lock on the primary would reach every standby, and would stop each one's replay for `max_standby_streaming_delay`.

**Test.** `TestOpenTransactionOnAStandbyIsEndedAfterTheClose`.

**What is left.** A standby that Tidemark cannot reach, and the second or so until it acts. A `WITH HOLD` cursor keeps rows that it read while the side was live.

**Cost.** A connection to each standby after a cutover.

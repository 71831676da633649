# The copy and the proof trusted a standby of another history

**Found by** the tester of PostgreSQL (a model).

**How it showed.** A report held up the standby, and the 500 rows of a partition that was attached meanwhile never arrived. After a failover, and below a promoted
standby, a server on an abandoned timeline was copied and swept: the live MongoDB lacked 100 rows and had 300 wrong ones. Every command exited 0.

**Cause.** A sweep dropped its low watermark, so any standby would do. And a standby counted as the primary's if it had the same system id and had replayed far enough, which a fork does too.

**Fix.** A sweep waits for the standby to reach the sweep's start. After each read on a standby, Tidemark raises a counter on the primary, `_tidemark.beat`, and the same connection must see it.
Only the primary's log has that value, so all that was read before it came from the primary. The copy, sweeps, lookups and audits share this path. Otherwise the read is made again on the primary.

**Tests.** `TestSweepWaitsForAStandbyToReachItsStart` and `TestStandbyOfAnotherHistoryIsNotRead`.

**Not chosen.** Comparing timelines. Two promotions can pick the same number, a restore from files keeps it, and a standby tells it only over a replication connection.

**Cost.** One small commit on the primary for each read on a standby, and a wait for the standby's lag. A standby that lags by over 2 s no longer serves the copy, where it used to need only the copy's start.

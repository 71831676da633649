# A check on each closed table stalled every commit, and outlived a rollback

**Found by** the tester of the fixes to PostgreSQL's fence (a model). No release had it.

**What was built.** After a cutover each table got a `NOT VALID` check that called the read guard. It stopped [an insert past a disabled trigger](an-insert-past-a-disabled-trigger.md).
Its exclusive lock also ended [open transactions on standbys out of reach](an-open-transaction-on-a-standby.md).

**How it showed.**

- A report was open on a synchronous standby that Tidemark did not reach. Its replay waited behind the report for the lock, and under `remote_apply` every commit on the server waited with it, for 30 s.
- After a rollback, `CREATE TABLE … (LIKE … INCLUDING ALL)` copied the check. The new table then depended on Tidemark's schema: a dump of the application's schema did not restore it, and `abort` had to lock it.

**Fix.** The check is undone. No check can be added without that lock, and Tidemark cannot see who is in its way on such a standby. Both bugs that it fixed are narrower than this, and are open again.

**Tests.** `TestReportOnAStandbyOutOfReachHoldsUpNoReplayAfterTheClose`, `TestTableThatIsMadeLikeAMigratedOneHasNothingOfTidemarks`.

**Cost.** Those two bugs.

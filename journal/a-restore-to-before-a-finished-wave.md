# A restore to before a finished wave's `start` left the source open

**Suspected by** a tester (a model).

**How it showed.** After the last `finish`, PostgreSQL was put back to a backup from between two waves, or from before the first. The moved tables took writes beside the live MongoDB, for good.

**Cause.** [The look between waves](a-restore-between-waves.md) went by the fence. Such a backup has none, and nor has a database whose tables were reopened on purpose.

**Fix.** Each look also notes which transaction last changed each moved table's row in `pg_class`. Closing a table for good changes that row, and so does reopening it, in a transaction that had not ended by the look before.
A table that is open under any other writer has gone back, and the source is closed again.

**Not chosen.** A restart of the server as the sign. It would close tables that were reopened just before a failover.

**Test.** `TestSourceThatIsRestoredToBeforeAFinishedWaveIsClosedAgain`, with both backups, and with tables that are reopened just before a restart.

**Left.** The leader must have seen the tables closed, so it must lead from before the restore. A dump makes new tables, which cannot be told from ones that were made again on purpose.

**Cost.** After a `finish`, one more connection and query to the source every 2 s.

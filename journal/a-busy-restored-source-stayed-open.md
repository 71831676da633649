# A restored source stayed open while the application wrote to it

**Found by** the tester of PostgreSQL's fixes (a model).

**How it showed.** With MongoDB live, or after `finish`, PostgreSQL was restored to before `start`. One open transaction, or a few that overlapped, kept its tables open for good.

**Cause.** Such tables have no guards, and those were added as at a start, which gives way to the application.

**Fix.** There the statement keeps its place in the queue for the lock, and the writers ahead of it are ended. So is an owner's `VACUUM`, which the first fix missed.

**Test.** `TestRestoredSourceIsClosedThoughTheApplicationKeepsWriting`.

## A lock that cannot be ended

A superuser's lock, a prepared transaction or a vacuum against wraparound still kept its table open, and every table after it. In a backup from after `start`, such a lock on a new partition kept the whole side open.

**Fix.** A `REVOKE` needs no lock. So if any lock is in the way, all the tables that lack guards first lose their rights to read and write, and their writers are ended. A table gets `UPDATE` and `DELETE` back with its guards. A new partition's guard now comes after the close. The tester of this fix (a model) found that it missed `UPDATE` on columns, which is now taken too.

**Tests.** `TestRestoredSourceIsClosedBehindALockThatCannotBeEnded`, in which a superuser's `LOCK` stands for the vacuum, and `TestLockedNewPartitionKeepsNoRestoredTableOpen`.

**Cost.** The state is in format 7. While a table waits for its guards, a new `GRANT` or `pg_write_all_data` lets a write in, and a `REVOKE` of `UPDATE` or `DELETE` is forgotten.

## The first seconds

`TestRestoredSourceTakesNoWriteBeforeALeaderReachesIt` starts a copy from before the cutover, which takes a delete. It is expected to fail, and no fix is possible: the copy has the very bytes of a server that had to take writes with Tidemark down.

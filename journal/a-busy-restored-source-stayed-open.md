# A restored source stayed open while the application wrote to it

**Found by** the tester of PostgreSQL's fixes (a model).

**How it showed.** With MongoDB live, or after `finish`, PostgreSQL was restored to before `start`. One open transaction, or a few that overlapped, kept its tables open for good.

**Cause.** Such tables have no guards, and those were added as at a start, which gives way to the application.

**Fix.** There the statement keeps its place in the queue for the lock, and the writers ahead of it are ended. So is an owner's `VACUUM`, which the first fix missed. A superuser's transaction or `VACUUM`, a prepared transaction, or a vacuum against wraparound is still waited for, and the tables after that one stay open too.

**Test.** `TestRestoredSourceIsClosedThoughTheApplicationKeepsWriting`.

# A restored source stayed open while the application wrote to it

**Found by** the tester of PostgreSQL's fixes (a model).

**How it showed.** With MongoDB live, or after `finish`, PostgreSQL was restored to before `start`. One open transaction, or a few that overlapped, kept its tables open for good.

**Cause.** Such tables have no guards, and those were added as at a start, which gives way to the application.

**Fix.** There the statement keeps its place in the queue for the lock, and the writers ahead of it are ended. A superuser's transaction, or a prepared one, is still waited for.

**Test.** `TestRestoredSourceIsClosedThoughTheApplicationKeepsWriting`.

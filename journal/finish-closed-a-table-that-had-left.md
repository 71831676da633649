# `finish` closed a table that had left

**Found by** the tester of the operator's tools (a model).

**How it showed.** A report was open on a table as it left, so its fence was yet to be lifted. `finish` then closed it for good. So did the leader when PostgreSQL was restored, after `finish`, to before the `leave`.

**Cause.** The end of a migration closes whatever is under its fence.

**Fix.** It first releases the tables that the file excludes by name, and a past migration keeps those names. That comes after the fence has closed, so a report on one of them keeps no moved table open.
A `leave` beside such a report is [now refused](what-a-released-table-kept-and-lacked.md), so the test has only the restore.

**Why not release all that the plan lacks.** A plan that was put back, or one of v0.3.0, may lack tables that have moved.

**Test.** `TestTableThatHasLeftIsNeverClosedForGood`.

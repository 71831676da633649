# The ticket check let a driver into an aborted copy

**Found by** the tester of clients' records (a model).

**How it showed.** Under `fence: gateway`, all tables were tried and aborted, and then one was cut over. A plain driver made the manual's check for another, read a stale balance, and had a deposit acknowledged. That table's own wave then wiped it.

**Cause.** The check reads one `step` for all collections. Only the roles keep [an aborted copy](aborted-copy-opens-with-next-wave.md) closed, and this fence has none.

**Fix.** No record can tell the drivers that are already written that one collection is live and another is not, and a shutter would stop neither their reads nor their deletes.
So under this fence `check` and `start` refuse a wave beside such a copy, and print the command that drops it. A wave that is under way cannot cut over until then, and can still roll back.
Once it is dropped the name is no longer Tidemark's, so what is written there afterwards is not wiped.

**Test.** `TestAbortedCopyStaysClosed/*/OrGoesWhereNoRoleClosesIt`.

**Cost.** That drop. A new migration of all the same tables needs none.

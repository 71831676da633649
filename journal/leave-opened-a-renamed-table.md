# `leave` opened a renamed table without its writes

**Found by** the tester of the operator's tools (a model).

**How it showed.** After the cutover a table was renamed on PostgreSQL, and halted. The advised `leave` exited 0, and the application then read balances that lacked 50 acknowledged credits.

**Cause.** `leave` went by the name, and so took the table for dropped, which needs no check. The fence goes by the table's number, and was lifted.

**Fix.** For a table that is gone by name, `leave` asks the fence what it would open, and refuses if that is anything. This covers a move to another schema and an attachment to a table outside the migration too.
The way on is to rename it back and `recopy` it, or to drop it. It costs one connection for each such table.

**Test.** `TestRenamedTableLeavesOnlyWithItsWrites`.

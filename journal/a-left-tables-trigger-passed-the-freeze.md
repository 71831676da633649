# A gateway's write passed the freeze through a table that had left

**Found by** the tester of clients' records (a model).

**How it showed.** A table whose trigger credits a migrated account had left the migration. A cutover under the gateway's inserts there exited 0, and MongoDB lacked 3 of 94 acknowledged credits.

**Cause.** The freeze spares Tidemark's own sessions, and waits for the gateway's by a lock. A transaction that named no migrated table took no such lock. That came with [serving tables that have left](what-leave-left-undone.md).

**Fix.** Every write of the gateway takes it. Such a trigger is now also [refused beforehand](a-trigger-reached-a-closed-table.md), where its text shows it.

**Cost.** A switch ends the gateway's writes of over 100 ms on other tables too.

**Test.** `TestFreezeEndsAGatewaysWriteThatReachedATableThroughAnother`.

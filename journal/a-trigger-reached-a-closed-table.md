# A table whose trigger used a closed table took no writes

**Found by** the tester of the operator's tools (a model).

**How it showed.** A table's trigger wrote to a migrated audit table. After `leave`, or after a cutover without it, neither side took that table's writes, and `status` said Ready.

**Cause.** Only foreign keys limited where a migration may end.

**Fix.** A trigger of a table that stays is a risk if its function, or one that it calls, has a statement on a migrated table. So `check`, `start`, a cutover and `leave` refuse it. The text may mislead, as in a branch for another table, so the file can accept it by name.

**What is left.** A table that is reached through a view, a policy, a default or a name that is put together at run time is not found.

**Cost.** One query whenever the catalogs have changed.

**Tests.** `TestTriggerOfATableThatStaysIsARiskIfItUsesAMigratedOne`, `TestTableLeavesOnlyWithTheOneThatItsTriggerWrites`.

The tester of this fix (a model) found that it missed lists of tables, `USING`, joins in brackets, quoted functions and rules. Those are found now, and are in the first test.

# A restored PostgreSQL had a table opened without its writes

**Found by** the tester of the operator's tools (a model).

**How it showed.** A table left a live MongoDB, and the closed PostgreSQL was then restored to before that. Tidemark opened the table, which lacked an acknowledged credit. `recopy`, `verify --full` and `rollback` exited 0.

**Cause.** The leader lifts the fence from every table outside the plan, and did not ask whether this PostgreSQL had seen the `leave`.

**Fix.** Such a table stays closed while the source's fence is behind, or the migration is halted for its lost data. `recopy` refuses until the loss is accepted by the table's name, and says where MongoDB's last documents are.

They are not copied back unasked, since the writes that PostgreSQL took after the `leave` would still be missing.

**Cost.** The table serves nobody until the operator acts.

**Test.** `TestSourceThatIsRestoredToBeforeALeaveOpensThatTableOnlyIfTheLossIsAccepted`.

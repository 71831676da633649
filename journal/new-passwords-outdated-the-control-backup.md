# New passwords outdated the backup of the control nodes

**Found by** the tester of the operator's tools (a model).

**How it showed.** With MongoDB live, the control disks were put back to just before `passwords`, or to just before the upgrade from v0.5.0. The migration halted, and only `finish` was left.

**Cause.** Each of those revises the plan, and MongoDB stores the plan's number, so the record looked as if it had missed a change of schema. At the upgrade the revision only noted the ids of the users' types.

**Fix.** The sides hear of neither revision. A record that loses one asks for the passwords again, or notes the ids again.

An upgrade that changes a table's validator is still heard of, since MongoDB then holds something that the old record lacks.

**Cost.** None.

**Test.** `TestControlBackupFromBeforeTheUpgradeOrNewPasswordsKeepsTheWayBack`.

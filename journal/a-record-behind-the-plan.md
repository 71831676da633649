# Control disks that lacked a change of schema left the live tables unserved

**Found by** the tester of the operator's tools (a model).

**How it showed.** After a cutover, three columns were added and the cluster's directory was put back to before them. Nothing halted, and the gateway refused every table.
`recopy`, `rollback` and `finish` were refused, and `finish --accept-unchecked` kept the old plan for good.

**Cause.** MongoDB [refuses work under an older revision of the plan](a-gateway-on-an-old-plan.md), and that included the work of following the changes again. Only the fences showed a record that had gone back.

**Fix.** The leader compares MongoDB's revision with the record. A side hears only of stored revisions, so a later one proves that the record went back, and a deposed leader cannot take it for that.
The migration halts as for [a missed switch](a-record-behind-the-fences.md), since its generations are stale too. The next plan is numbered past the lost ones, even if the tables are the same, so the gateway serves again and `finish` works.

**Test.** `TestRecordThatHasMissedChangesOfSchemaServesAndIsFinished`.

**Cost.** One read of MongoDB every 2 s. Such a migration can only be ended, so it has no rollback.

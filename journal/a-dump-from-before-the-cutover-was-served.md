# After `finish`, a dump from before the cutover was served

**Found by** the tester of the operator's tools (a model).

**How it showed.** `mongorestore --drop` put back a dump of the standby. Plain drivers read and wrote the old values for good, while the gateway refused.

**Cause.** The refusal rested on the backup bringing back the closed roles. A dump of the database has only the fence's record.

**Fix.** Between waves, and when a later wave's own fence is gone, the leader reads each finished migration's fence. If one is back and closed, it takes the users' roles again. It sets no write block and no validator, which could refuse the rest of the restore.

**Test.** `TestDumpFromBeforeTheCutoverIsNotServedAfterFinish`, which also follows the way on.

**Cost.** One connection to the target every 2 s for each finished migration.

**What is left.** The dump is served until a leader has reached it. The same test expects that, with the control nodes down.

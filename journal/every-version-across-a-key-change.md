# A key change beside a large value loses versions

**Found by** the tester of the core (a model).

**Cause.** The log leaves out the large value, and it is read from the table as it is later.

**Fix.** None stays. Under `REPLICA IDENTITY FULL` the log has the value.

| Option | Why not |
|---|---|
| Take the value from the standby, under the old key | Another lane may have deleted it |
| Set `REPLICA IDENTITY FULL` | It logs every old row whole, takes the key from a table that has no primary one, and makes updates fail beside a virtual column or a publication of some columns |
| A trigger that stores a moved row's large values anew | It was built, kept every version, and was [undone](every-version-deadlocked-payments.md): it made the application deadlock |

**Test.** `TestLogHasEveryVersionOfAMovedRowWithALargeValue` is expected to fail under the default identity.

**Cost.** None.

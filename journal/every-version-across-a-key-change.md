# A key change beside a large value lost versions

**Found by** the tester of the core (a model).

**Cause.** The log leaves out the large value, and it is read from the table as it is later.

**Fix.** A table with `every_version` gets a trigger that reads in the large values of a row whose key changes. The server then stores them anew, and logs them.

| Option | Why not |
|---|---|
| Take the value from the standby, under the old key | Another lane may have deleted it |
| Set `REPLICA IDENTITY FULL` | It logs every old row whole, takes the key from a table that has no primary one, and makes updates fail beside a virtual column or a publication of some columns |
| Name the key in the trigger's `WHEN` | The key's type could then not be changed |

**Tests.** `TestLogHasEveryVersionOfAMovedRowWithALargeValue`, and `TestTableWithEveryVersionTakesUpdatesThroughChangesOfSchema`.

**What is left.** An update that the trigger does not see: while the owner has it disabled, in the replica role, or if a later trigger changes the key. The value is then read from the table as before.

**Cost.** On those tables, each update locks its row first and calls a small function. A change of key writes the large values again.

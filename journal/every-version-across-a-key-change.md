# A key change beside a large value loses versions

**Found by** the tester of the core (a model).

**Cause.** The log leaves out the large value, and it is read from the table as it is later.

**Fix.** None yet. The right value is on the standby under the old key, which another lane may have deleted. Under `REPLICA IDENTITY FULL` the log has it.

**Test.** `TestLogHasEveryVersionOfAMovedRowWithALargeValue` is expected to fail under the default identity.

**Cost.** None.

# A new database password left a migration with no way on

**Found by** the tester of the operator's tools (a model).

**How it showed.** Once the password of Tidemark's user had changed, no node could connect again. `rollback`, `finish` and `abort` all need a connection, and after `finish` the gateways stopped serving.

**Cause.** The URLs were sealed at `start`, and nothing could replace them.

**Fix.** `tidemark passwords -f FILE` tries the file's passwords and stores them as a new revision of the plan, on which every node opens its sides again. Nothing else in a URL may change, so it cannot point a migration at another store. A plan that was made from one that has been replaced is refused, so a schema change and new passwords cannot undo each other. A tester of the fix (a model) showed that it closed the connections under a switch, so it now waits for one, unless that has stood for 10 s.

**Test.** `TestAMigrationGoesOnWithNewPasswords`, `TestNewPasswordsAndNewDefinitionsDoNotUndoEachOther`, `TestNewPasswordsWaitForASwitchUnlessItIsStuck`.

**Cost.** None.

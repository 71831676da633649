# A rehearsal left the gateway unbound

**Found by** the tester of access (a model).

**How it showed.** A rehearsal under `fence: gateway` was finished and undone. After the real migration's cutover, the gateway deleted rows that the application's user may not.

**Cause.** The plan kept the rehearsal's note that no user binds that collection.

**Fix.** An earlier wave's note does not count for a table that the present migration moves.

**Cost.** None.

**Test.** `TestUndoneWaveLeavesNoTableOpenToTheGateway`.

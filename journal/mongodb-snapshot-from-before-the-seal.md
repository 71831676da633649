# A transaction that began on the standby read MongoDB after it opened

**Found by** the tester of clients' records (a model).

**How it showed.** A transaction began on a collection outside the migration, and read a migrated one after the cutover. It lacked payments that had been acknowledged before it began, or saw half of one.

**Cause.** Rights are checked at each command, and the snapshot is taken at the first.

**Fix.** Once replay's commits are in, the seal waits for the fenced users' open transactions. It kills one after 250 ms, or after 750 ms if it is in mid-command.

**Test.** `TestNothingFromBeforeASwitchGetsPastIt/*/SnapshotOfTheStandby`, in which another database's transaction survives.

**Cost.** Eight listings in a cutover's pause, and that wait. A long transaction on an earlier wave's collections must be run again.

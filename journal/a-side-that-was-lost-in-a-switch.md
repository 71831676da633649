# A side that was lost in a switch kept the migration from ending

**Found by** a tester of the fixes (a model).

**How it showed.** MongoDB was lost for good during a cutover, which was given up. `abort --without-target` said `a switch is under way` at every try, and the slot kept its log.
So did `finish --accept-unchecked` once PostgreSQL was lost in a rollback.

**Cause.** A switch is over only when both sides' fences have moved, and nothing could end a migration before that.

**Fix.** With either option, the leader reads the live side's fences. If the attempt is decided and every shard serves under it, the end takes the switch with it.
The other side is closed by then: it never opened if the attempt was given up, and it was closed before a commit. `finish` still looks for a loss on the target.

**Test.** `TestAMigrationEndsWithoutASideThatWasLostInASwitch`, and for the refusal that stays, `TestAMigrationDoesNotEndInASwitchWhoseLiveSideHasYetToOpen`.

**Cost.** None.

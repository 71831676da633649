# A config secondary that was behind opened a closed side

**Found by** the tester of clients' records (a model).

**How it showed.** One config secondary was locked for a backup during a rollback. When the config primary died, the routers read the old roles there, and acknowledged writes.
The collections were not shut, since a sharded `collMod` waits for that same secondary.

**Fix.** Before its pause, a rollback has the routers read the present from the config secondaries, 24 times. If one does not have it within 5 s, the rollback is refused. It goes through once that member has caught up or been stopped.

**Test.** `TestRollbackWaitsForAConfigSecondaryThatIsBehind`, which follows both ways on.

**Cost.** No rollback during such a backup.

**What is left.** A router does not name the config servers, and picks among those whose round trips are within 15 ms of the best. So a member is missed that it does not pick just then, as is one that falls behind between the check and the freeze.

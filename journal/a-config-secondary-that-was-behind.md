# A config secondary that was behind opened a closed side

**Found by** the tester of clients' records (a model).

**How it showed.** One config secondary was locked for a backup during a rollback. When the config primary died, the routers read the old roles there, and acknowledged writes.
The collections were not shut, since a sharded `collMod` waits for that same secondary.

**Fix.** Before its pause, a rollback has the routers read the present from the config secondaries, 24 times. If one does not have it within 5 s, the rollback is refused. It goes through once that member has caught up or been stopped.

**Test.** `TestRollbackWaitsForAConfigSecondaryThatIsBehind`, which follows both ways on.

**Cost.** No rollback during such a backup.

**That missed two cases,** which a review (a model) pointed out: a member that the routers do not pick just then, and one that falls behind after the check.
Tidemark now also asks each config secondary itself. Without the write block it does so again in the pause, and gives the rollback up unless each has the closed roles (`TestConfigSecondaryThatFallsBehindInThePauseStopsARollback`).

**What is left.** A member that Tidemark cannot reach, or any if their primary is silent at that second look.

# A null in a NOT NULL domain blocked a cutover after an upgrade

**Found by** the tester of the gateway's values (a model).

**How it showed.** After a dry run, an outer join put a null into such a domain. The target refused the row, and `cutover` exited 1. The last release moved it.

**Cause.** The validator [had begun to refuse such a null](what-only-postgresql-does.md), and counted on replay to bypass it. A user made by the last release's manual has no right to.

**Undone** where replay cannot bypass the validator. The gateway still refuses the null. A driver's is taken there, as in the last release, and blocks the rollback until it is corrected.

**Test.** `TestValidatorThatReplayMayNotBypassTakesANullInADomain`, which expects the driver's null to be taken.

**Also.** For an excluded column of such a domain, `check` printed `DROP NOT NULL`, which changes nothing. It now prints a change to the domain's base type: `TestFixForAnExcludedDomainThatTakesNoNullEndsTheRefusal`.

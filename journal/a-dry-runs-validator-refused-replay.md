# A dry run's validator cost a table its versions

Found by the tester of the core (a model), in the fix of [values-that-could-not-come-back.md](values-that-could-not-come-back.md).

**How it showed.** After `cutover --dry-run`, an enum label was added on PostgreSQL and used at once. An `every_version` table never had those versions on MongoDB, and `verify` was clean.

**Cause.** The dry run leaves the full validator on the standby, which lists the labels. It refused the rows until the plan had the new one, and only a key's latest version is tried again.

**Fix.** Before that validator is set on a standby, replay is made to bypass it, as it does a shut collection's. Replay then checks for itself the spellings that a unique index needs.
A migration from the last release may lack the right to bypass. Its `every_version` tables then get a validator with no labels, and no limits on a `varchar` or on digits, since widening those lost versions too.

**Tests.** `TestValidatorOfADryRunCostsNoVersion` and `TestValidatorThatReplayMayNotBypassCostsNoVersion`.

**Cost.** From the first dry run on, one more query for each batch of a table whose rules have such spellings. Without the right, a driver can write to such a table a value that blocks the rollback until it is mended.

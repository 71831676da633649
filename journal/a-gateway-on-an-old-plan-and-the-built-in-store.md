# A gateway on an old plan wrote documents to the built-in store that nobody could read

**Found by** the tester of the core and the connectors (a model). A gateway was cut off from the control nodes while a column was dropped and the cutover ran. It found the live side by itself, and its writes were acknowledged with the dropped field.
Every other gateway then answered `unavailable` for those keys, they never reached PostgreSQL, and the rollback was refused. v0.3.0 has it too.

**Cause.** The store's commands named the migration, and no revision of its plan. [The same bug](a-gateway-on-an-old-plan.md) had been fixed for MongoDB alone.

**Fix.** Commands name the revision, and each shard stores the latest. A seal names it too, so every shard has it before it opens. A shard refuses reads and writes of the migration's collections under an earlier one, also after `finish`.
A closed fence's own refusal comes first, so that the gateway still finds the source. The leader compares the stored revision with its record, as it does MongoDB's. Otherwise a restored record would leave every gateway refused.

The shard's leader refuses a write as it gets its place in the log, when every entry of earlier terms has been applied. Two other places were rejected:

- When the entry is applied. A replica of v0.3.0 would run what its peers refuse.
- When the call arrives. A node that has just restarted may have yet to apply the revision, and its call waits until it leads.

A command that names no revision, as those of v0.3.0, is taken as before. A shard of v0.3.0 gets its revision from the first command that names one.

**Test.** `TestTransactionsUnderAnOldPlanAreRefused`.

**Cost.** Three bytes in each command and a lookup in a map, not timed. A gateway that cannot reach the control nodes stops serving the store's migrated tables at the next change to the plan.
Control records that are put back to before a change of schema now halt a migration to the built-in store too.

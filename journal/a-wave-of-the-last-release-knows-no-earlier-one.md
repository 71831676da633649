# A wave that v0.3.0 began does not know the earlier ones

This bug has [since been fixed](the-past-of-an-upgraded-plan.md). **Found by** the tester of the operator's tools (a model).

**How it shows.** v0.3.0 finishes one wave and starts the next, and is upgraded. PostgreSQL is then restored. From a backup older than the first wave, that wave's tables stay open beside MongoDB, and nothing says so.
From one within the first wave, the second's stay open too, and `recopy` stalls with "the database is in the migration …". The built-in engines stall likewise. An upgrade between the waves is safe.

**Cause.** Only `start` notes the earlier migrations and the tables that they closed, and v0.3.0 noted neither.

**Considered.** No fix was built. The closed tables could be read from the source at the upgrade, which takes a new revision of every such plan. They cannot be taken from the list of moved tables, since an operator may have reopened one.
That would mend only the older backup. The other needs the earlier migration's id and how it ended, which the control records do not have, and a migration that is not known may be a later one.

**Test.** `TestRestoredSourceHasTheWavesOfTheLastReleaseClosedAgain`, expected to fail.

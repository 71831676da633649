# A plain `recopy` accepted a loss outside the migration

**Found by** a tester (a model), from reading.

**How it showed.** The row store was restored while the target was live. After a plain `recopy` the gateways served old rows of the tables that were not migrated.

**Cause.** A standby's loss needs no consent, since the live side mends it. But the row store is live for its other tables.

**Fix.** Where it has any, `recopy` refuses until the latest disks are back or it has `--accept-loss source`. A PostgreSQL serves such tables whatever Tidemark does, so nothing changes there.

**Test.** `TestNoRollbackToASourceThatIsNotServed`, which had required the plain `recopy` to pass.

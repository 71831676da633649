# The end of a migration lost a deadlock to a late Prepare

**Found by** `TestPrepareThatConfirmedJustBeforeTheEndIsUndone`, which failed once under load with `deadlock detected`, and not in 250 more runs.

**Cause.** By reading: `DROP SCHEMA` locks the state's tables one by one, and a late `Prepare` that holds one of them asks for another. PostgreSQL may end either. A forced case gives the same error.

**Fix.** `Retire`, which may be called again after any error, runs again after a deadlock.

**Test.** `TestRetireOutlastsADeadlockWithLateWork`.

**Cost.** None.

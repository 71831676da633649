# A dropped login's open write passed the freeze

**Found by** the tester of PostgreSQL (a model).

**How it showed.** Credentials were rotated with `DROP ROLE` while a pooled connection worked on under `SET ROLE`. A cutover went ahead beside its open transaction.
The `COMMIT` was acknowledged and never reached MongoDB: 5 of 185 inserts with transactions of 50 ms. Its later writes got 42704 in place of 40001.

**Cause.** The view of the transactions in the fence's way joined `pg_roles`. A dropped login gave NULL, and the condition was written as "is not exempt", which NULL fails.

**Fix.** The view lists every session that is not proved exempt. That also covers one that connected after `pg_stat_activity` took its snapshot.
The guards read the login from `session_authorization`, which needs no catalog row.

The same mistake stood in the Go loop that waits: it knew a transaction by all its fields, so renaming its login during the wait made it a newcomer, and newcomers are not awaited. It now goes by the transaction's id.

**Tests.** `TestFenceHoldsForSessionsOfADroppedLogin`, `TestDroppedLoginThatCannotBeEndedStopsAFreeze` and `TestLoginThatIsRenamedDuringAFreezeIsStillAwaited`. All three fail without the fix.

**Not changed.** A pooler that logs in as a superuser and sets a role already stopped a freeze by its open write. Its open reads are not ended, since one session cannot see another's role.

**Cost.** The state in PostgreSQL becomes format 4, so that a migration under way gets the new view. Ending a dropped login's session needs `pg_signal_backend`; without it the switch gives up.

# An owner inserted into a closed table past a disabled trigger

**Found by** a reading of the docs' caveats (by a model), and then shown on PostgreSQL 15 and 18.

**How it showed.** A script of the owner's ran `GRANT ALL`, `DISABLE TRIGGER USER` and an `INSERT`, as tools that load data do. The row was acknowledged, and never reached the live side.

**Cause.** `INSERT ... VALUES` and `COPY ... FROM` do not have the planner look at their table, so they meet only the trigger and the revoked right. Without a superuser, nothing keeps the owner from undoing both.

**Fix.** After a cutover, outside the pause, each table gets a check that calls the read guard. It is `NOT VALID`, so no row is read. It stays through a rollback, when the guard lets everything by.
Adding it at `start` would make that wait for every report on a live table.

**Test.** `TestOwnerWhoDisablesTheTriggersAndGrantsInsertsNothing`.

**What is left.** The half second until the check is there, or as long as a dump has the table locked. And an owner who drops Tidemark's check by name: an owner may drop whatever is attached to its table, or the table, and only a superuser's event trigger can refuse that.
`TestOwnerInsertsNothingPastDisabledTriggersBeforeTheCheckIsThere` is expected to fail.

**Cost.** A short exclusive lock on each closed table, for which replay waits. One call of the guard for each of replay's statements, and for each written row after a rollback.

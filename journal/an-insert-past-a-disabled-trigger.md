# An owner inserted into a closed table past a disabled trigger

**Found by** a reading of the docs' caveats (by a model), and then shown on PostgreSQL 15 and 18.

**How it showed.** A script of the owner's ran `GRANT ALL`, `DISABLE TRIGGER USER` and an `INSERT`, as tools that load data do. The row was acknowledged, and never reached the live side.

**Cause.** `INSERT ... VALUES` and `COPY ... FROM` do not have the planner look at their table, so they meet only the trigger and the revoked right. Without a superuser, nothing keeps the owner from undoing both.

**Fix.** None stays. A check that calls the read guard was built, and added to each table after a cutover. It stopped the insert, and was [undone](a-check-on-each-closed-table.md): its lock stalled other commits, and `LIKE` copied it.
Adding it at `start` would take the same lock on a live table. An owner may also drop whatever is attached to its table, and only a superuser's event trigger can refuse that.

**Test.** `TestOwnerInsertsNothingPastDisabledTriggers` is expected to fail.

**What is left.** The insert is taken until Tidemark revokes the right again, within about a second, and is recorded as a foreign write.

**Cost.** None.

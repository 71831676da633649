# An owner inserted into a closed table past a disabled trigger

**Found by** a reading of the docs' caveats (by a model), and then shown on PostgreSQL 15 and 18.

**How it showed.** A script of the owner's ran `GRANT ALL`, `DISABLE TRIGGER USER` and an `INSERT`, as tools that load data do. The row was acknowledged, and never reached the live side.

**Cause.** `INSERT ... VALUES` and `COPY ... FROM` do not have the planner look at their table, so they meet only the trigger and the revoked right. Without a superuser, nothing keeps the owner from undoing both.

**Fix.** None stays. A check that calls the read guard was built, and added to each table after a cutover. It stopped the insert, and was [undone](a-check-on-each-closed-table.md): its lock stalled other commits, and `LIKE` copied it.
Adding it at `start` would take the same lock on a live table. An owner may also drop whatever is attached to its table, and only a superuser's event trigger can refuse that.

**Test.** `TestOwnerInsertsNothingPastDisabledTriggers` is expected to fail.

**What is left.** The insert is taken until Tidemark revokes the right again, within about a second, and is recorded as a foreign write.

**Cost.** None.

## A second attempt

Event triggers stop this, and a `COPY ... TO` after a `GRANT`. Tidemark now tries to make them whoever its user is, since managed services allow that to some who are no superuser. That was run only on stock servers, where the try fails for such a user.

Refusing the rest was the plan: no event triggers, and a fenced user who owns a table. But that is the setup of the walk-through, and of any application that runs its own schema changes beside a least-privileged Tidemark. So four other guards were tried by hand,
on PostgreSQL 18 and a table of 2 million rows, against `GRANT ALL`, `DISABLE TRIGGER USER` and an insert.

| Guard | Insert | Lock, and time | Why not |
|---|---|---|---|
| A partial index whose condition calls the guard | Refused | `SHARE`, 334 ms | It reads the whole table while replay waits |
| A `NOT VALID` foreign key to an empty table, whose trigger only a superuser can disable | Refused | `SHARE ROW EXCLUSIVE` to add and `ACCESS EXCLUSIVE` to drop, 1 ms each | A rollback would lock each table within its pause. `COPY ... TO` still worked |
| Forced row security | Refused | `ACCESS EXCLUSIVE` both ways, under 1 ms | It refused the migration's own user too, under `row_security = off` |
| Giving the table to the migration's user | Refused | `ACCESS EXCLUSIVE`, under 1 ms | The owner could no longer alter it, so no deploy works after a cutover |

The exclusive lock is what [stalled every commit](a-check-on-each-closed-table.md) beside a synchronous standby, and the owner can drop each of the first three. So the bug stays open for that setup, with its tests. The insert is recorded as a foreign write.

In that setup nothing runs between the owner's `CREATE TABLE` and its next statement either. So a table that is made again is open until the next look, and a new partition can be read by its own name. An insert into that partition is refused.
`TestNewTableIsClosedAtOnceWithoutEventTriggers` is expected to fail.

No event trigger fires for a change of roles, so a user who joins `pg_read_all_data` after a cutover can dump a closed table in any setup. Only row security stops that, from `finish` on.
A blocker was advised for it, and was not built: after a cutover it could block only the rollback, which is what ends the exposure.

## The fix

A user who is no superuser [now has the event triggers too](event-triggers-without-a-superuser.md), and those tests pass or were replaced.

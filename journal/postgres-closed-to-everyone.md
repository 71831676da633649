# PostgreSQL's planner refuses the reads of a closed table

The first fence stopped the users in `app_users`, and stopped their reads by revoking grants. Three things got past it. A user made after
`start` wrote through a cutover, and those inserts never reached the target. A user with grants of its own went on writing to the closed side.
And the owner's `GRANT ALL`, which deploy scripts run, brought stale reads back for 5 s, or for good after `finish`.

Writes were easy: the trigger now lists who may pass, and not who may not. Reads need something that an owner's `GRANT` does not undo,
that a user who is no superuser can set up, and that can be turned on inside a switch's pause.

| Option | Verdict |
|---|---|
| An event trigger on `GRANT` | Needs a superuser, which managed services do not give. |
| Taking the tables' ownership while they are closed | The application's schema changes and its `GRANT ALL` would fail for as long as the way back is open. |
| Row security from `start` on, with a policy that is switched | Forbids `COPY FROM` and changes plans while the side is live. |
| Row security turned on at each switch | An exclusive lock on every table in the pause, behind autovacuum and every report. `BYPASSRLS` and a superuser's views pass it. |
| **A statistics object on an expression** | Chosen. |

Only the last was built for the switch. The others fell on these grounds.

Whenever the planner opens a table it loads the expressions of the table's statistics objects and folds their constants. So an immutable
function there is called once for each plan, before any right is checked. While the side is live the function is volatile and is never called.
Closing redefines it and touches the schema's row, which discards every cached plan. That locks no table, and costs the same for one table or 900.
The object is Tidemark's, so the table's owner cannot drop it.

It also stops `BYPASSRLS`, `pg_read_all_data`, and every view and `SECURITY DEFINER` function. The first fence hunted for those and revoked
them, which also took away functions that served other tables. That search is gone.

This is no documented use of statistics. The tests therefore run it on PostgreSQL 15 and 18, and the revokes stay beneath it.

## What it costs

`BenchmarkGuards`, medians of 21 turns: a prepared read takes 5.22 µs without the fence and 5.25 with it, and one that is planned each time 13.6 and 15.7.
A prepared write takes 16.3 and 17.9, and a planned one 27.6 and 30.9.

The pause grew. With 900 tables, in three alternating runs of `BenchmarkManyTables`, closing went from 99 to 119 ms to 194 to 197, and opening from 43 to 46 ms to 107 to 111.
The likely cause is the placeholders described below, which are a second grant on each table. We kept them, since without them a rollback lets in someone who was shut out.

## What the planner does not see

- `COPY table TO` has no plan. So `SELECT` is still revoked, now from every role that a fenced user can act as, and again soon after any `GRANT`.
  After `finish` nothing watches, so `finish` forces row security on, which turns `COPY` into a query. Its locks can wait there.
- `ANALYZE` and index builds fold the expression too. They hold none of the three locks that a query takes, and the function lets them by on that.

### `COPY` just after a `GRANT`

Until the next revoke, about half a second later, `COPY table TO` works. The command checks a right and row security, and evaluates nothing else that a user can attach to a table.

| Option | Verdict |
|---|---|
| An event trigger that revokes within the `GRANT`'s own transaction | Built. It needs a superuser |
| Row security, forced on after a cutover and taken off before a rollback, both outside the pause | Built later as a trial, and undone. It stopped `COPY`, but also the readers' `pg_dump` and replay itself, and left on, it refused `COPY FROM` after the rollback. While it is on, the owner's own `ENABLE` or `FORCE ROW LEVEL SECURITY` leaves no trace, so the rollback would take that off too and show rows to users who must not see them. |

A member of `pg_read_all_data` needs no grant at all. That was a warning, and is now a refusal until the file names the user as a reader.
One who joins after the cutover still dumps the tables, since no event trigger sees a change of roles. `TestClosedTableIsNotDumpedUnderANewRight` is expected to fail on both gaps.

## A revoke must outlast a rollback

If Tidemark has revoked a right, an administrator's own `REVOKE` changes nothing, and a rollback would hand the right back to somebody who had
left. The catalogs keep no trace of a `REVOKE` that did nothing. But a `REVOKE` on a table also takes that right from its columns. So the fence
leaves the right on the system column `tableoid`, and gives back only what still has that placeholder.

## The fence's own DDL

An event trigger that logged DDL to a migrated table fired on the fence's statements, and wrote to a frozen side as Tidemark's user. Every rollback
then gave up. The control connections now run in the replica role, which Tidemark needed for replay anyway. A rehearsal also no longer redefines
the fence every few seconds: that ended any transaction in which the owner was altering a closed table.

## Waves

`finish` leaves the schema `_tidemark`, so a second migration was refused, and the printed fix reopened the first one's tables.
One state for all waves would have put a special case into every function, and into `abort`, which drops the schema. Instead the next `start` renames the
finished schema. Triggers, statistics and policies refer to their functions by number, so the tables are never open, and none is locked.

# Gaps in PostgreSQL's fence that are now closed before they open

Each of these was a known issue, or was admitted in the manual. They share one cause: the fence was weaker than its promise, and Tidemark warned or said nothing.

## Event triggers

Without them a `GRANT`, a new partition or a table that was made again opened a closed table until the next look. [An earlier entry](event-triggers-without-a-superuser.md) made them possible for any user, and left them optional.

| Option | Why not, or why |
|---|---|
| A risk that can be accepted by name | The remedy is one paste by an administrator, and the loss is a write. Nobody should be offered that trade |
| Refuse `start` | The copy needs none, and it would turn away an upgraded migration at its next check |
| **Fail the rehearsal while PostgreSQL is live** | Chosen. It blocks every cutover, and no `start`, upgrade or rollback. The blocker has the statements |

The code that mends a closed side by looks stays, since an earlier release may have closed one without the triggers. `event_triggers = off` is the same gap by another way, and blocks too.

Such a side stays as it was until an administrator runs the script, which is a limit. A refusal cannot help, since the harm comes from the owner's statement and not from a command of ours.
The last design left was to give the closed tables to the migration's user. On PostgreSQL 18 that refused the former owner's `GRANT`, and also its `ALTER TABLE`, which the way back promises to follow.
And an application that owns its database still dropped the table, made it anew and inserted a row.

## A table that a restore gives another owner

The migration's user can change nothing about it, so it stayed open until somebody ran the `GRANT` in `status`. The administrator's schema now has a second function.

| What the function could do | Why not, or why |
|---|---|
| Grant the owner's role | It would hand out any role that owns a table, and `pg_restore --no-owner` makes that a superuser |
| Give the table to the migration's user | The function cannot tell a moved table from any other without trusting that user, who could then take and read every table |
| Add the guards | A table with a finished wave's guard counts as closed, so it would never have got the rest. `COPY … TO` would have passed |
| **Revoke** | Chosen. It can give nobody anything, and the record of withheld rights already knows how to give them back |

On PostgreSQL 15 the first version could not finish the job once the role was granted: `LOCK TABLE` there needs one of the rights that had been taken. So the rights are given back and taken the usual way, in one transaction.

## Standbys

A cursor on a standby outlives the close, unless Tidemark ends its session. Only a standby under `remote_apply` had to be within reach. Now each has to be, also one that is cascaded from another.
The primary does not show whether anybody reads on a standby, so this one is a risk that can be accepted by name. It blocks only the cutover.

Counting each standby that gives no answer would block a cutover for a minute whenever a listed one freezes, which an earlier fix had ended. So a silent address excuses one standby that has also stopped taking the primary's log.
A user without `pg_read_all_stats` is not shown a standby's name there, so those are matched by number.

## Rights on columns

MongoDB has none, so a column that PostgreSQL kept from the application became readable at the cutover. A lost rule in the plan, as for row security, would have changed the plan of an upgraded migration, whose rights the fence has already taken.
A risk is looked for only while PostgreSQL is live, and is accepted in the same way. A right to read stops `start` too, since a column has to be excluded before the copy.

## Tables that stay

`check` followed only triggers and rules, and only through functions' texts. A policy, a default, a check, a domain, an index or a view in between was missed. The same query searched all of `pg_proc` for each function.
It is now a graph, built from one reading of each catalog and followed backwards from the tables that move. With 7,000 tenants that each have a trigger function, `start` took 107 s and the cutover timed out. It now takes 5 s.
A recursive query could do the same, but its time would rest on the planner's guess at the size of its own working table.

## Readers after `finish`

A reader that read through a role was lent a grant of its own, and after `finish` nobody took that back when the role went. `finish` now recalls every loan.
That can stop a backup job, so `finish` and its dry run print the `GRANT` that keeps the reader. It is then the operator's grant, and is known as such.

## The time of `start`

Guarding a table read the view of all unguarded tables. It now looks up its own guards by index, and the function forbids scans, since its plans are made while the catalogs are still small.

| 4,000 empty tables, three shared cores | In all | Each of the first | Each of the last |
|---|---|---|---|
| Before | 48 s | 1.9 ms | 17.2 ms |
| After | 13 s | 1.9 ms | 2.0 ms |

The test that counts rows read first showed growth that was not there. A commit of 280 tables had emptied the session's caches, and it counted their refilling.

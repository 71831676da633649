# A rule is kept exactly, or refused by name

## Problem

Only unique indexes on plain columns reached MongoDB. The rest got a warning among many, and row security got none.
With `UNIQUE (idem) WHERE state = 'paid'`, the target took one payment twice, and the pair then blocked the rollback.
`NULLS NOT DISTINCT`, `citext` and collated columns were worse: they got an index that looked right and meant less.

## Reading a condition

| Option | Why not |
|---|---|
| PostgreSQL's own parser, through cgo or WebAssembly | A large dependency for a dozen forms. It also gives the tree before types are resolved |
| The stored node tree | It takes no lock, but its constants are the server's bytes in memory, and it changes with each release |
| **The text of `pg_get_expr`** | Chosen. It has every operation in parentheses and every cast spelled out, so 150 lines read it. Anything else is unknown, which means lost |

A partial index's filter has no negation, and may be nested only a few levels deep. So a condition becomes cases of tests,
with SQL's null worked in: `b IS NOT TRUE` is "false, or null", and `s NOT IN ('a', 'c')` is three ranges. Two places need care.
PostgreSQL puts NaN above every number, and MongoDB's `$gt` never matches it. A time's bound may fall inside a millisecond, where only the companion field can decide.

Each part of a key is a list of choices, and a rule is one index for each combination. `COALESCE(n, 0)` is "n, where it is not 0"
and "nothing, where it is null or 0". That one idea also covers `NULLIF`, boolean keys, and `((true)) WHERE …`, which allows one row.

## What is refused although something like it exists

- **`lower(email)` and `citext`.** A collation of strength 2 is the usual advice, and it is stricter: it also folds widths and ligatures, and ignores control
  characters. An index that refuses what the source holds would halt the copy, or refuse a valid write after the cutover.
  A second field with the lowered text would be exact only if every application wrote it.
- **Deferrable constraints.** MongoDB would keep the invariant, but refuse the swap for which the constraint was made deferrable. A batch of replay can also end between the two halves.

## How it is checked

`TestUniquenessMeansTheSameOnTheTarget` offers 150 rows with few distinct values to 38 rules, in one order, on both databases.
Each rule has to take the same rows on both, and to refuse at least one. It runs on a replica set and on two shards.

## Indexes that change in mid-migration

The plan of an earlier release lacks the new kinds of index, so an upgrade looks like `CREATE INDEX`, which halted the table. Following
indexes was therefore needed at once. The build is not a job, because a job blocks both switches, and a rollback should not wait for an index.
It is a mark in the state that only a cutover and `finish` look at. Where the new index moves keys between lanes, a repairing sweep follows,
since a key can move to a lane that is already past its last change.

## Rules that vanished all the same

Three more inputs got a duplicate acknowledged after a clean cutover.

| Input | Cause | Now |
|---|---|---|
| An administrator drops the index on the target | Nothing looked at an index once it was built | `cutover` and `finish` list the indexes, and build what is missing |
| The application drops a live collection and writes it again | `recopy` brought the rows back to PostgreSQL, and only a copy builds indexes | A `recopy` from a live target marks the table for a build |
| A `CREATE UNIQUE INDEX CONCURRENTLY` that failed in its last phase | The index is marked invalid, so it was passed over, but PostgreSQL enforces it | Refused by name. As a lost rule it would have changed the plan twice during every concurrent build |

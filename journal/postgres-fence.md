# A fence that PostgreSQL enforces

The fence has to stop an application that ignores Tidemark, often logs in as the tables' owner, and has transactions open.
It moves inside a switch's pause, over as many as 900 tables.

| Option | Why not, or what for |
|---|---|
| `default_transaction_read_only` | Any session can turn it off. |
| Holding table locks | Ends with the holder's connection. |
| Revoking `CONNECT` | Also closes the tables that are not migrating. |
| Row-level security | Needs an exclusive lock on each table, and forbids `COPY FROM`. |
| A trigger that reads a fence table | A query for each statement, and an old snapshot reads an old fence. |
| **A trigger whose function is redefined** | Stops writes. One catalog row moves it for all tables, and catalogs ignore snapshots. |
| **Revoking `SELECT`** | The only way found to stop reads of some tables. It costs time for each table. |

Reads have since got [a guard of their own](postgres-closed-to-everyone.md). Only the two in bold were built then. While the side is live the function is empty. In three pairs of runs, a single-row update took
15.8, 18.5 and 17.7 µs without the trigger, and 18.5, 18.9 and 24.7 µs with it.

## Transactions under way

A session takes in catalog changes when it takes a lock that it does not yet hold. So after the fence commits, only
sessions that already hold a lock on a table can get past it, and one look at `pg_locks` lists them. They get 100 ms, and are
then ended. Later lock holders are left alone: they are being refused, and under a storm of retries there always are some.
During those 100 ms the function lets older transaction ids through, so that a transfer can reach its second table.

A prepared transaction cannot be ended without dropping a write that the server has promised to commit. The move fails after a second, and the switch gives up.

Tidemark's own writers hold a shared advisory lock, which a move takes exclusively. Each move is one function call, so a
process that stalls in the middle holds nothing.

## Time, with 900 tables

PostgreSQL 18, `BenchmarkManyTables`, means in ms, on a shared VM under heavy load.

| | Frozen | Closed | Standby | Sealed | Live |
|---|---|---|---|---|---|
| First version | 37 | 307 | 53 | 40 | 207 |
| Now | 28 | 109 | 41 | 13 | 45 |

The migration's user often reads through the very grant that is revoked. The first version lent it a grant when closing
and took it back when opening, and asked of each table whether it had to. `track_functions` put over half of the time
there. The grant is now made at the start. What is left of Closed is mostly one `REVOKE` over 900 tables, and finding the grants.

## What cannot be put back

A table that never had a grant has a null access list, and SQL cannot make it null again. It ends as the list that null stands for.

## A late start, with no trace

A late `Prepare` after `abort` would make a slot that nobody drops. The first cure was to keep the migration's id in a role
setting, which was something left behind. Now `Prepare` takes an advisory lock, writes the state, asks the control nodes whether the
migration is still on, and commits. `Retire` comes only after they would say no, and first takes the same lock. So it either sees
the state, or the state is never committed.

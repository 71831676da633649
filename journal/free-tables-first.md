# The tables that are free are locked first

## The problem

Publishing and guarding a table needs a moment with no writer. The tables were taken in turn, each with a wait of 20 ms, behind which the application queued. A wait that timed out was followed by a rest of 200 ms or more.
[On 32 machines](where-the-time-goes.md) the load's transactions lasted up to 0.2 s and touched hundreds of tables. There 376 tables took 160 s, with 281 waits that timed out.
A wait of 20 ms seldom outlasts such a transaction, so a try mostly succeeds only if the table happens to be free.

| Option | Verdict |
|---|---|
| Shorter rests, or several waits at once | Not built. The application would stand in a queue for more of its time |
| Longer waits | Not built. They would be its p99 |
| Pick the free tables from `pg_locks` | Not built. The answer is stale within a transaction's time, and the query takes all the server's lock tables |
| **Go round all the tables with the shortest wait, 1 ms, and no rest** | Chosen. The rounds go on while one try in 16 succeeds. The tables that are left get the waits and rests as before |

The same loop takes the guards off at the end, so that changes too. A single table, and a restored side whose writers are ended, have no rounds.

## Measured

Four sessions each kept 13 random tables of 100 for 0.1 to 0.2 s, over and over. A fifth took a writer's lock on all 100 every 2 ms, and so met every wait.
The two ways took turns, three times, on a busy machine.

| | In turn | Free tables first |
|---|---|---|
| Waits of 20 ms or more that timed out | 40, 40, 44 | 4, 1, 2 |
| Waits of 1 ms that timed out | | 75, 86, 95 |
| Seconds to prepare the side | 11.6, 11.8, 13.0 | 1.9, 1.3, 1.9 |
| The fifth session's p99, ms | 18, 18, 19 | 3.0, 2.0, 3.9 |
| Its longest wait, ms | 24, 22, 24 | 21, 21, 19 |

The server's data was in memory. A table stays locked until its commit, so on a slow disk the application waits for the same commits as before, closer together.
900 tables at the peak have not been run with this. Tables that always have a writer gain nothing, and each costs one more wait of 1 ms for every round.

**Test.** `TestBusyTablesKeepNoOtherFromJoining`.

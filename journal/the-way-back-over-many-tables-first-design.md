# The way back makes no round trip for each table

**Problem.** At 1,000 updates a second over 900 tables, 3 ms from PostgreSQL, the way back lagged by 6 to 25 s and every rollback was refused. The same load in one table was fine.

A batch's writes were already sent together. Three other things went table by table:

| What | Round trips before | Now |
|---|---|---|
| Reading back what replay wrote, and completing partial rows | One or two for each table, on two connections for eight lanes. A lane waits for this on hot keys | One for each 10,000 keys |
| Reading a table's rules when replay first meets it | About twelve for each table, in each lane that met it at the same time | A fixed number for all tables, once |
| Checking the foreign keys that replay has left in doubt, also within a rollback's pause | One for each key | One |

The first was the reported cause. We found the other two by reading for the same mistake. By arithmetic the second alone is nine minutes at 50 ms.

One pipeline is one transaction unless it is cut, and would then hold the locks of all its tables and indexes. So a lookup commits after every 16 tables, and a batch of many tables
counts its locks and takes turns, as one of many partitions already did.

We did not give each table to one lane, which would make fewer and larger statements: a migration under way has cursors for the present lanes, and one busy table would have one connection.

| 900 tables, one run each, on four busy cores | Lag at five moments, s | The rollback's pause |
|---|---|---|
| 3 ms, 800 updates a second | 0.1, 0.1, 1.7, 0.1, 0.2 | 767 ms |
| 50 ms, 300 updates a second | 0.8, 1.2, 0.6, 1.4, 1.9 | 835 ms |

## The cost of a statement

At the peak each lane's batch has a few rows of nearly every table, so the server's time goes into statements and not rows.

| `BenchmarkWayBackOverManyTables`, 5 rows of each of 900 tables, ms, in turn | Writing | Reading back |
|---|---|---|
| Before | 295, 299, 259 | 87, 86, 82 |
| One check of the rules for all updated tables, in place of one each | 167, 160, 179 | 90, 87, 100 |
| And prepared statements with generic plans | 114, 103, 112 | 46, 44, 56 |

A statement is prepared by a `PREPARE` in the same round trip, and only in one of 32 statements or more. The cost is the server's memory, for up to 3,000 plans a connection.

## Under load

On a quiet machine of 32 cores, 3 ms from PostgreSQL, we asked a one-member MongoDB for 40,000 and for 80,000 updates a second over 900 tables, 30% of them on hot keys, for 15 s.
The lag is the age in PostgreSQL of rows that are stamped every 20 ms. Each run ended with a rollback under the load, after which every row was equal.

| Asked for | MongoDB took | Lag p50, s | Lag p99, s | Pause, ms |
|---|---|---|---|---|
| 40,000 | 19,100, 19,200, 19,500 | 0.28, 0.28, 0.29 | 2.3, 1.5, 1.3 | 406, 418, 408 |
| 80,000 | 17,400, 17,200, 17,400 | 0.30, 0.26, 0.31 | 1.6, 1.6, 1.5 | 386, 347, 409 |

So the goal, a p99 under 1 s at 80,000, is missed, and that rate was never reached. We did not find out what held MongoDB back, nor how much of the p99 is the first batches, which read the rules and prepare the statements.

**What is left.** A table with excluded columns still takes two round trips of its own in each batch that has it.

# Statements leave the planner no quadratic plan

## Problem

Two statements were linear only if the planner guessed well.

- A join table had the usual second index on the second column of its key, and one value there was popular. Both indexes promise one row for an unknown value, and the smaller wins. So each search read all rows of that value: 439 million index entries for the sweep of 120,000 rows.
- The table of doubts about foreign keys fills and empties between two runs of `ANALYZE`. The planner expected one doubt, and scanned an unindexed child for each of 400. The statement timed out and began again, and the rollback was refused meanwhile.

## Searches by key

PostgreSQL has no way to name an index, so the statement has to rule the others out. Only the last option was built.

| Option | Why not |
|---|---|
| Make each column look unselective | It only shifts the costs, and other statistics shift them back |
| Equality, with `ORDER BY` the key | The planner drops a column that equals a constant from the order |
| A range on every column | Before PostgreSQL 17 the search for a missing key runs to the end of its first column's value |
| A row comparison at both ends | Its upper end stops a scan only by the first column |
| **A list for the first column, a range for the second, and the first row from there in the key's order** | Sorting is off, so only an index on the whole key will do. The row is then compared with the key |

Lookups and the audit search so for a key of several columns. Replay's statements find the row's place in the same way, and join by that.
A search by place cannot skip partitions, so in a partitioned table the key is compared too, twice over within an `OR`. That rules out the other partitions, and no index scan can take it.
Where the planner had guessed right it doubles the cost: 10,000 changes to 200 partitions take 0.30 s in place of 0.13 s, and 20 take 29 to 35 ms in place of 12 to 16 (the best of twelve runs). Where it had not, 2,000 changes read 2 million index entries.

A partition is ruled out only by an equality or a list. On PostgreSQL 15 and 16 a list after the first column only filters, so a missing key read all the rows that share its first two columns.
There a list is now given only for the columns that divide the table, and the columns between the first and those are compared for equality. The planner then drops them from the order, so an index that skips them can still be taken. That is a known issue.
On later versions every column keeps its list: with one for the second alone, each search began at the start of its value, and the audit of 8,000 rows read 101,965 pages.
The gateway's statements have constants, whose frequency the planner knows.

The search costs more where the planner had guessed right. These are the best of five runs on 100,000 rows with a key of two columns.

| | Before | After |
|---|---|---|
| A lookup of 10,000 keys | 25 ms | 25 ms |
| The same in 200 partitions | 103 ms | 214 ms |
| The audit | 126 ms | 174 ms |
| The same in 200 partitions | 581 ms | 745 ms |
| Replay of 10,000 deletes that find no row | 30 ms | 41 ms |

## Doubts

| Option | Why not |
|---|---|
| Forbid nested loops if the child has no index | An index on a part of the foreign key may be good or useless, and only the statistics tell |
| `ANALYZE` the doubts first | It waits a second for autovacuum, also in the pause |
| **Give the planner their number** | The doubts come from a `ROWS FROM` beside a series of that length, from which it takes its estimate |

The limit of ten names made the planner count on an early end, so it is now outside a materialized query. `MATCH FULL` compared nulls in a way that no hash join can, which a deleted parent never needs.

## Tests

`plans_test.go` counts index entries, pages and scans on PostgreSQL 15 and 18. The 120,000 rows now take 409,161 index entries and are ready in 3 s. The 400 parents take one scan.

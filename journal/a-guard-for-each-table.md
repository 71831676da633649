# A guard that each session compiled for each table

## The problem

[On 32 machines](where-the-time-goes.md) the application's own sessions used twice the CPU from `start` on. The suspects were the guards, the publication, the benchmark's row locks and the tables' ageing.

Two databases of one server, each with 900 tables, took the same load at the same time. One was prepared for a migration, and nothing read its log. So the control was as long as the run, and aged as fast.
The prepared one's batch sessions took 1.7 to 2.1 times the CPU, and grew to 85 MB each against 24. The busiest function was `PlanCacheRelCallback`.

PL/pgSQL compiles a trigger's function once for each trigger, and keeps a plan for each of its expressions. So a session that had written to 900 tables held 3,600 more plans.
It looks through all its plans whenever any table's statistics change, which autovacuum does to hundreds of tables a minute. Each copy also set its expressions up again in every transaction.

## Options

Four databases ran side by side for 30 s, at 8,700 statements a second each. The figures are those of the second and the third 10 s.

| The trigger | Batch sessions' cores | A session's memory, MB |
|---|---|---|
| None | 0.34, 0.34 | 27 |
| Calls the guard | 0.48, and 0.79 beside autovacuum | 99 |
| Calls a guard of one expression, which calls a shared function | 0.53, 0.46 | 46 |
| **Has `WHEN (guard_is_due())`, a plain function** | 0.42, 0.40 | 29 |

The condition is false on a live side whose run is confirmed and whose client is noted, and for replay on a closed one. The guard itself is unchanged, so a trigger from an earlier release works as before.
A condition cannot tell a `TRUNCATE`, which must be noted on a partition. So a partition's own trigger has none. A statement that names the parent does not fire it.

Three more runs had the old and the chosen guard beside a control. The figures are those of each run's second 15 s, on a host that others loaded too.

| | None | Old | Chosen |
|---|---|---|---|
| Batch sessions' cores | 0.32, 0.29, 0.34 | 0.51, 0.38, 1.11 | 0.38, 0.34, 0.41 |
| A batch's p99, ms | 75, 44, 103 | 198, 50, 681 | 91, 47, 105 |
| A single update's p99, ms | 8.4, 1.8, 17.8 | 8.9, 3.3, 23.7 | 8.8, 3.3, 18.2 |
| A single read's p99, ms | 5.8, 1.1, 12.1 | 6.0, 1.1, 12.8 | 6.0, 1.3, 12.5 |

So on the quiet host of the second run the guards alone miss the 10% for single updates. At 80,000 writes a second on 32 machines, `PlanCacheRelCallback` fell from 24% of the primary to 1%.
A control of 150 s there showed that most of the rest is the load's own ageing.

## What is left

One session sent single statements to tables with different parts of the guard, in random order. A prepared update in a transaction of its own took 66 µs with none.

| Part | Adds, µs |
|---|---|
| The read guard, to a statement that is planned each time | Under 2 |
| The row trigger for subscriptions | About 1 |
| The statement trigger | 16 |
| The same with a condition that only returns false | 7 |
| The same with that inlined as SQL | 13, since it is parsed for each statement |

We had suspected the read guard, and were wrong. Half of the rest is the price of any trigger. Only a trigger that is disabled costs nothing, and to enable one takes the table's lock, for which a pause has no time.

**The catalogs' version** takes 15 ms of a core over 900 tables and 130 ms over 9,000, and a few calls a second made 4% to 7% of a core. Without parallel workers it takes a fifth less CPU over 9,000 tables but twice the time, which a pause would pay. So it stays.

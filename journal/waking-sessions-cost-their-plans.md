# Waking the sessions cost a look through all their plans

## The problem

[On 32 machines](where-the-time-goes.md), closing PostgreSQL took 1.4 to 1.6 s of a cutover's pause, and 0.25 s on an idle server.
In the primary's profile of those cutovers, the busiest function was `PlanCacheObjectCallback`, with 11% of the machine, of which a third was idle. `PlanCacheRelCallback` came next, with 6.5%.

A session runs the first over all its prepared statements whenever any function or type changes. The closing changed one function 1,280 times, [to fill the queue of catalog changes](an-open-transaction-on-a-standby.md).
So its cost was the product of that, the sessions and their statements. Any catalog's changes fill the queue as well.

## Options

Eight sessions had 3,600 prepared statements each. These are the CPU times of one filling, in three turns each.

| What is changed | Each session, ms | The caller, ms |
|---|---|---|
| A function, 1,280 times | 30, 33, 31 | 81, 172, 203 |
| The name of a text search configuration, 840 times | 0.19, 0.23, 0.17 | 109, 185, 303 |
| **126 mappings of such a configuration, made and dropped, ten times** | 0.17, 0.13, 0.17 | 20, 10, 11 |

A statistics object would also do, but it would have to stay in the schema, where each such object counts as a table's guard.

The old filling was slow enough to give the sessions time, which they need because the server tells them one after another. So each of the ten steps now sleeps for 10 ms in place of 1, and **an idle server closes no faster**.

## What is left

The pause has not been timed with this, so we do not know how much of the 1.5 s goes. The second function runs for each table whose grants change, and that stays.
[Gates](grants-change-before-the-pause.md) would avoid it, but are used only from 20,000 grants on.

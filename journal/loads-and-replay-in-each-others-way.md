# Fewer rows in flight, and a lane that waits, keep the copy going under writes

## The problem

A load and a batch of replay that write one key conflict, and the later one is aborted. At the peak's density, a row is written once in 800 s. So there is a conflict each second for every 800 rows in flight, however they are cut.

On five cores, a copy of 1.2 M rows took 26 s when idle. Under those writes we stopped it after three minutes. Counters showed a cycle:

1. About 80,000 rows were in flight, in transactions that lasted up to a second or more.
2. A lane that met one tried again at once, lost twice within milliseconds, and asked all its shard's loads to wait.
3. They asked every 5 ms whether they could go on: 33,000 of 35,000 tries were such questions.
4. A lane that stood still caused no load a conflict, so the loads did not shrink. Those that did shrink made room for more of their kind.

## What changed

| Change | Five busy cores, 800,000 rows | 32 cores, 3.2 M rows |
|---|---|---|
| No writes | 66,000 rows a second | 8.3 s of loads |
| A shrunken load counts as much as a full one, and shrinks also when it has to wait for a lane | 27,000 | 20.0 s |
| **And a lane pauses 25 ms longer after each loss, and asks the loads to wait only at the fourth** | Not run | 13.7 s |
| That, with one transaction in flight for each worker and shard on five cores, and two on 32, in place of three | 40,000 | 14.2 s |
| That, with five, batches every 400 ms, and six losses | Not run | 19.0 s |

These are single runs, and the last two on 32 cores had a busy host. A lane pauses only if one of its tables is taking loads, so a switch never waits for that.

| 2.4 M rows, four shards, 32 cores, every value compared | Thousand rows a second | MongoDB's CPU, µs a row |
|---|---|---|
| Under writes, before (2aaa0cf0) | 174, 196, 212 | 99, 91, 87 |
| Under writes, after, in turn with those | 219, 210, 224 | 76, 81, 75 |
| Idle, after | 311, 329, 308 | 52, 51, 54 |

That is 70% of the idle rate, where the goal is 60%. With cores to spare the gain is only 1.12 times, the runs overlap, and it includes [the other changes to the copy](a-copy-at-the-limit-of-transactions.md). The collapse needs a MongoDB that is short of CPU.

## On a starved server

A copy had once recorded nothing for 158 s while a find took 100 ms. We blamed the conflicts alone. With a fail point that delays each command by 100 ms, the loads did commit, but in pieces so small that no chunk was whole within a minute.
The task was then cut off as stuck, and began again. Now each transaction counts as progress. That copy of 320,000 rows took 96 s with one cut-off before, and 92 s with none after. The lag of 86 s that came with the first stall was not measured again.

Two limits were also fixed times that such a server never meets: a lane's 100 ms to ask the loads to wait, and their 500 ms of waiting. Both now grow with the server's delay.

## Left open

Beside a dead shard, the other shards' loads stop after one window. Going on would need a record of the ranges that the dead one is owed, and a second reading of those.
Replay cannot begin while a shard is down, because its cursors may be the only evidence that the source has gone back in time. Both are known issues with tests.

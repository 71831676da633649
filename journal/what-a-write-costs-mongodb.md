# What a replayed write costs MongoDB, and which savings are real

## The problem

Over 900 tables a write cost MongoDB over 300 µs in the whole job, against a goal of 130. [Groups and reading back in bulk](four-changes-to-replay-over-many-tables.md) had shown no gain above the noise, and were to go unless they did.

That noise had two sources. Eviction and checkpoints move a step by 40 µs or more, and the repeated sweep comes and goes. So we counted the shards' threads for storage apart, and turned the repeated sweep off.

## Each change by itself

`trial.sh` in commit a82548da: a VM of 32 cores, four shards of one member, 1.8 M rows in 900 tables, and the load of `peak` at 40,000 writes a second. Each of three runs had every variant twice for 8 s, in a random order and then the reverse. The values were equal at the end of each.

| µs a write | The shards, less eviction and checkpoints | Gain | All of MongoDB |
|---|---|---|---|
| Everything | 85, 82, 82, 84, 86, 83 | | 127 to 157 |
| Without [groups](grouped-updates.md) | 108, 102, 108, 108, 102, 108 | 22 | 143 to 197 |
| Without [reading back in bulk](reading-back-in-bulk.md) | 96, 90, 93, 93, 93, 94 | 9 | 135 to 178 |
| Without [inserts for new rows](grouped-updates.md#new-rows-are-inserted), which are a tenth of the writes | 93, 89, 90, 91, 94, 92 | 8 | 148 to 159 |

All three stay. Eviction and checkpoints took 15 to 58 µs, and the routers 18 to 21.
**At 80,000 writes a second a write cost MongoDB 124, 135 and 123 µs**, with a lag p99 of 0.65, 0.63 and 0.63 s. That is replay alone, with data that fits the caches and no secondaries.

## Where the rest goes at 20,000 a second

These are single runs on 12 cores of a busy machine, with the repeated sweep on and before inserts were used. MongoDB took 213 to 290 µs a write. With 200 writes a second it still used 2 to 3 cores, so much of that is a fixed cost.
The parts come from the servers' logs of every command, which inflate them, and from their threads' times.

| Part | µs a write |
|---|---|
| Replay's writes | About 75 to 115 |
| Eviction and checkpoints | 18 to 75 |
| The routers | 44 |
| Reading back, of which the reads before a key is replaced are a third | 23 |
| The config server, mostly for the balancer's look at each collection's chunks and zones | About 15 while it runs |
| Commits and cursors | 9 on the shards |
| The repeated sweep's reads, its readings of the clock and its waits for replay | About 7 on the shards |
| The fence's listing of collections, which now [leaves out validators](switches-over-900-tables.md) where it can | 2 on the shards |

We had suspected the clock and the transactions. Together they are under a tenth. **The goal is missed at this rate**, where the writes and their storage alone come to about 130.
The repeated sweep reads the cursors in about as many transactions as replay commits. It could use the leader's announcements, which was not built.

# Four changes to replay over many tables, timed one by one

The product [spaces its batches](spacing-batches-by-their-tables.md), [places quiet tables](placing-many-tables.md), [groups updates](grouped-updates.md) and [reads back in bulk](reading-back-in-bulk.md).
Over 300 tables at 20,000 writes a second, a write cost MongoDB 377, 371 and 431 µs without them, and 239, 235 and 176 with all four.

## Method

Commit a0317567 can turn each change off while it runs. Its figure `steady` copies 4.5 M rows of 900 tables at rest, starts the load of `peak`, and measures each variant for 5 s, after 2 s to settle.
There were three runs on a VM of 32 cores, with four shards of one member and default settings, and the variants in another order each time. Placement needs a migration of its own, and had one.
**Our time limit ended the three runs before they compared the values.** The run without placement compared them, as did a smaller one through both switches, and they were equal.

## What each gains

| At 20,000 writes a second | MongoDB's CPU, µs a write | Of that, the routers' | Lag p99, s |
|---|---|---|---|
| Everything, first and last in each run | 308, 361; 279, 313; 320, 267 | 36 to 51 | 0.51 to 0.55 |
| **Without spacing** | **377, 441, 388** | 80, 91, 84 | 0.10 |
| Without placement, three steps of one run | 382, 328, 320 | 40 to 42 | 0.57 |
| Without groups | 308, 284, 246 | 45, 49, 40 | 0.51 to 0.55 |
| Without reading back in bulk | 265, 337, 270 | 47, 54, 48 | 0.51 to 0.58 |
| Without the watch's lull | 292, 320, 298 | 54, 62, 52 | 0.53 to 0.55 |

Only spacing shows a gain beyond the noise, of about 90 µs. Placement may save 30, and the lull saves the routers about 10. **Groups and reading back in bulk show none.**
Checkpoints and the repeated sweep move a step of 5 s by 50 µs, so a smaller gain would be hidden. Those two should be timed over minutes, and removed if they still show none. [Both have since shown one](what-a-write-costs-mongodb.md).

| Other changes | With | Without |
|---|---|---|
| One lane for a quiet table on the way back: PostgreSQL's µs a write, 9 s after the cutover | 75, 82 | 108 |
| A gap of 100 ms in a switch's checks: MongoDB's µs at 80,000 a second | 204, 241 | 235, 211 |
| The watch sorts the keys that a cutover left unread: seconds for a rollback after 14 s | 2.0, 2.3, 2.7 | Not done when the run ended, some seconds later |

The gap shows no gain. The sorting's is shown only by its count of lookups.

## The peak

| Each run's first switches | Lag p99 in the step before, s | Pause, s |
|---|---|---|
| A cutover at 80,000 writes a second | 0.66, 1.29, 0.84 | 0.66, 0.93, 0.54 |
| A rollback at 30,000 | 0.57, 0.76, 0.58 | 0.72, 0.77, 0.73 |

In the first step after the rate had risen, or after a cutover, the p99 was 0.9 to 2.5 s forwards and 0.6 to 0.9 s back. A live MongoDB spent 530 to 660 µs on a write, so we did not ask it for more.
A load of 80,000 that began right after the rollback lagged by 2.9, 5.8 and 0.8 s. The second cutover then waited 4 s, over 14 s and 18 s to be ready. We have not found why.

## Why a write does not cost 130 µs

- **Most of it is a fixed cost at 20,000 a second.** With 200 writes a second MongoDB used 3.4 cores, and 1.7 with the watch's lull, in one step each. Those are 170 and 85 µs at that rate, and include the benchmark's probes and the repeated sweep. Tidemark used 1.6 and 1.1 cores.
- At 80,000 a second a write costs MongoDB 175 to 241 µs, and Tidemark 28 to 43.
- In a profile of two shards and a router on a busy machine, eviction took 28% of the samples, replay's writes 25%, reads 13% and the router 13%. Eviction moves old versions to the history, which MongoDB keeps for 300 s.
- The config server takes up to 0.8 of a core in bursts. Its profile suggests that the balancer reloads every collection's chunks.

## What failed

| Tried, one or two steps each | MongoDB's µs, against 289 to 332 |
|---|---|
| `$set` of every column, which MongoDB can store as a small difference | 406, 344 |
| A hint on `_id` for reading back | 329 |
| No read of a version before it is replaced, as a bound | 287 |

## Under faults

Two drills ran by hand with 115 tables, every table quiet and every batch spaced and grouped, on two shards of three members. In the second the watch also rested under any load. Each had 15 faults and kept every promise.
So did a migration of those tables that v0.6.0 began. The changes to the drill are in commit 1aec81f7.

# Replay into MongoDB over 900 tables

## The problem

Every earlier figure for the peak had one table. `realdb peak` spreads the updates over 900, the table of rank n getting 1/n, with 30% of all writes on ten keys and commits that wait for the disk. It starts the load before `start`.
On [39 machines](the-real-pair-on-separate-machines.md), with eight shards of three members and 5.4 M rows, **no run reached a cutover**. The primary's 8 cores served only 51,000 to 60,000 of the 80,000 writes a second, and replay did not keep up even with that.

| One run each | Writes a second | Replayed | Lag in the first 30 s: p50, p99 | Later | Shards' primaries busy | Routers |
|---|---|---|---|---|---|---|
| `c52cd73d`, four standbys | 51,000 | 43,000 | 5.6 s, 17.6 s | 78 s and rising | 48% to 85% | 34% to 44% |
| `c52cd73d`, one standby, other machines | 55,000 | 49,000 | 5.2 s, 17.0 s | 46 s and rising | 59% to 77% | 43% to 45% |
| With the four changes below, same machines | 60,000 | 56,000, and 67,000 after the loads | 2.6 s, 18.1 s | 12 s and falling | 38% to 50% | 18% to 22% |
| The same, third on those servers | 40,000 | 39,000 | 1.7 s, 17.6 s | 66 s, and then falling | 57% to 89% | |

The last row is worse at a lower rate. We had ended the earlier runs without dropping their collections, so each shard had 2,700. On the one that lagged, eviction, checkpoints and the sweep of file handles took 40% of the server's own CPU. The row is thus no fair figure, and we cannot rule out a fault of ours in it.

## Reading back cost more than writing

The routers counted 7,400 finds a second for 33,000 writes. A lane reads back what it wrote twice a second, with a find for each table, and a thousand keys lie in about 300 tables.

On one local shard, with 50 sharded collections, in µs of CPU on a busy machine:

| | Shard | Routers |
|---|---|---|
| A find of 1, 4 or 32 keys | 640 to 1,120; 820 to 1,000; 1,150 to 1,240 | About 1,100 |
| One table of 4 keys within a `$unionWith` of 50 | 200 to 420 | 40 to 60 |
| A replace in a `bulkWrite` with 1, 4 or 200 for each collection | 210 to 240; 90 to 140; 70 to 220 | 75; 25; 20 |

We had expected nothing of `$unionWith`, since a router sends each branch out by itself. But a lane's keys are all on one shard, and the whole pipeline then runs there. Upserts cost the same as plain replaces within the noise, so that was left alone.

| Change | By itself |
|---|---|
| Up to 64 tables with few keys share one query | Finds fell from 7,400 a second to 520, beside 120 such queries |
| A lane reads back every 1.5 s, not 0.5, when it has written to 150 tables or more | Not measured alone |
| A chunk that has waited long reads the cursors every 100 ms, not 25 | Commits fell from about 800 a second to 390; most were these reads |
| A batch that has lost 300 ms to loads claims priority at once, not after four losses | Not measured alone. Loads still gave way about 70 times a second |

Reading back is still half of a shard's commands' time. A lane must read a key's version before it replaces it, so each batch still asks for a few keys of dozens of tables.
The next step would be to read the versions from the shard's own log, which costs by the change and not by the table. That is the server's record of a write and not a read of what is stored, so it needs an argument of its own.

## A failover stopped a shard's lanes for minutes

We killed the slowest primary to see whether the lag went with it. Its lanes then stood still for over two minutes, until the run ended.
A new primary learns how a collection is sharded when it is first asked for it, and aborts the transaction that asked, with `StaleConfig`. A batch over 400 tables was sent again for each, and got about 4 collections further in a second.

After two such aborts of one transaction, the process now reads one `_id` from every collection outside any transaction, 32 at a time. In the next run a killed primary cost 17 aborts, and its shard was at full rate 9 s after the election.
An application's own transactions meet the same aborts, but span few collections.

## Also seen

`start` took 50 s to shard 900 collections, with no row moving. Replay then began 7 s behind.

## The first cutover, at 30,000 writes a second

The generator had sent a statement for each update, and committed every twenty. Now a table's keys share a statement, whose count of rows is checked, and a hot key's updates commit by the hundred. Every commit still waits for the disk. We did not time the two generators side by side.

This is one run of `f19b4f74` on 32 cores, with four shards of one member: `realdb --shards 4 --rounds 1 --scale 0.25 --writes 30000 --duration 10s peak`. It was ready after 130 s. We ended it after the rollback, before it had reported its comparison of the values.

| | Lag p50, p99 | Pause | CPU, µs a write: Tidemark, PostgreSQL, MongoDB |
|---|---|---|---|
| The copy's first 10 s | 0.35 s, 5.8 s | | 76, 91, 435 |
| Before the cutover | 0.06 s, 0.15 s | 0.35 s | 73, 52, 491 |
| Before the rollback | 0.40 s, 0.52 s | 0.64 s | 73, 128, 551 |

**The roofline.** At 616 µs a write, 32 cores carry 52,000 a second, and 80,000 would take 49. The cost should fall as the rate rises, since batches grow. A change in a backlog of one table costs MongoDB 145 to 224 µs, so over half of the 491 probably goes to small batches and to their many tables.

We built none of the following.

| Idea | What it should save | What it would cost |
|---|---|---|
| Space a lane's batches by the number of tables in the last | A lag of 0.06 s leaves room for batches several times as large | Up to 0.2 s of lag |
| Join the read-backs of a shard's four lanes | Up to three quarters of the tables that they ask for | Lanes that read at the same moment |
| Give a table one lane on each shard | The same, and in the writes too | A small, busy table gets a quarter of its lanes, and a placement never changes |

## Replay and loads can stop each other

On five busy cores, with two shards, 900 tables of 1,000 rows and 8,000 writes a second, the lag was about 2 s until the loads began. Then it grew by a second each second, to 129 s, while the copy stood nearly still. `status` named a write conflict. A second run went the same way.

A load waited for a lane that had claimed priority for only 45 steps of 10 ms and a query each. A batch there took many seconds, so we infer that some load always went ahead and sent it back to its start. In a shard's log of all commands, the loads' questions and their aborts took a fifth of its CPU. A lane whose claim timed out also never made it again.

A load now waits up to 10 s, in steps that grow to 200 ms, and a failed claim is repeated. The cost is that a dead worker's claim holds a shard's loads until the lane's next owner commits, or for those 10 s.

**That did not cure it.** We ran the builds before and after once, side by side on five cores each, on a host that withheld much of their CPU. The lag's p99 was 161 s before and 104 s after, and neither was ready within its limit. On the other 22 cores, 20,000 writes a second gave a p99 of 27 s in the copy, and were not ready within 340 s either.

Another cause is likely. In the second of the first two runs, which the logging slowed, two `bulkWrite` commands ran into the lane's 25 s. A batch that times out is tried again at the same size.

## Sharding the collections

On those five cores MongoDB sharded about 11 collections a second, and each cost a shard about 65 ms of CPU. Half of that made the collection and the index of its cached chunks. That is the server's work for one command of ours.

## A rollback just after a cutover

One run of `realdb --shards 4 --duration 4s regret` on the 32 cores asked for 80,000 writes a second on one table. A rollback that was asked for as the cutover ended was accepted at the first request. It took 2.7 s beside its pause of 0.8 s, while the target served 54,000 writes a second. The goal is 2 s.
After 3 s of load on the target, a plain rollback was refused at least seven times, with a lag that rose from 2.5 s to over 6 s. The run was cut off, and we did not find what limited the way back. The machine was about 70% busy over the whole run.

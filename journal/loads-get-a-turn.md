# On a starved shard the loads get a turn

**Found** in earlier runs (A42): on a MongoDB that was short of cores, the copy [stood for minutes](cores-of-its-own.md), and [priority for the lanes did not cure it](replay-over-many-tables.md).

## The cause

We had thought of it as loads that send a batch back to its start. A test with a fail point, which delays each command, shows the other half.
A healthy shard's lanes tick together and leave gaps. A starved one's transactions follow each other with none, so some of a load's keys are always held. The load halves until it misses them, and each tiny piece costs four slow commands.

| One server, 200 ms a command, 8 lanes, 4 loaders, 25 s, single runs | Batches | Rows stored |
|---|---|---|
| The lanes alone | 218 | |
| The loads alone | | 660,000 |
| Both, 20 keys a batch | 197 | 4,419 |
| Both, 200 keys a batch | 205 | 201 |

## The options

| Option | Verdict |
|---|---|
| Stage any table whose loads conflict | The placement is fixed at the start, and a collection and a rename for each of 900 tables cost more than their rows |
| Note a table's changes during its load, with no staging collection | It would end the conflicts for good. Not built: it needs a record for each open table in every batch's view, and a look for notes by each lane |
| The lanes pause whenever they have had no gap | It costs replay as much under a hold, when no load waits |
| **The loads ask, and the lanes stand back** | Chosen |

A load that has lost for 3 s asks for a turn, in a field of its shard's first ticket. For the next 30 s its process's loads there wait for a turn in place of halving.
During a copy the lanes look at that field once a second. They let their batches end, stand for four batches' time (0.5 to 4 s), and then go on for twice as long as they stood.
It is only a hint, so a lost request or a dead worker costs time alone. A load tries anyway after 5 s, and halves as before after 20.

## What went wrong on the way

- **Longer turns first stored less,** 12,000 rows in place of 45,000. A part that had been halved five times was stored as five pieces, and the last missed the turn. After each piece the rest is now cut afresh.
- **The loads then took too much.** One whose keys have long been free never asked whether a lane waits. With 100 ms a command, 240 batches took 34 s beside 918,000 rows. Now that it asks while the shard is starved, they take 21 to 28 s beside 144,000 to 234,000. Before the change they took 17 s, beside no whole load.

## What it costs

While loads ask, replay stands for up to a third of the time, and for up to 10 s at once. If that makes it fall behind, the loads are held for it and stop asking. Each shard gets one more small read a second during a copy.
In a healthy copy on three members, under 12,000 writes a second, no worker was seen waiting for a turn.

**Not measured:** the whole product on a starved server, before and after, and data of four times the caches. A slow majority alone did not make the earlier build's copy stand, nor did two busy cores under 5,000 writes a second. So the known issue stays.

**Test.** `TestLoadsGetTheirShareBesideLanesThatNeverRest` loads nothing without the change.

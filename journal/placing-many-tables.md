# Few lanes and one shard for a quiet table

## The problem

A batch pays MongoDB for each collection in it, and so does its read-back: see [replay over 900 tables](replay-over-many-tables.md). With every table dealt by key to all 16 lanes of four shards, each lane writes to all 900.

## The design

Both steps are decided at `start` and stored in the placement. One without the new fields gives the lanes that it always gave. Neither step acts below 100 tables.

1. **A quiet table has one lane on each shard, and one on PostgreSQL.** A lane then has about 230 of the 900 tables, and 120 on the way back. A table with 1/64 or more of the inserts, of the updates and deletes, or of the bytes still uses every lane. The counts are PostgreSQL's cumulative statistics. Under a weight of 1/rank, eight tables are busy.
2. **A quiet table under 64 MiB is one chunk, with one lane.** A lane then has about 64 tables. They are dealt to the shards and lanes in turn, busiest first. The table keeps its hashed key and no zone, so the balancer may split it. Its transactions then span shards, as after any chunk's move.

| Way to place a collection | Verdict |
|---|---|
| `moveCollection` | Five minutes each, and the collection stays unsharded |
| Shard it, and move its chunks together | Not tried. It takes three moves a table, and a shard takes part in one at a time |
| A zone over the whole range before `shardCollection`, removed afterwards | Built. It needs `enableSharding` on the cluster, and without that only step 1 applies |

The zones' commands refuse a write concern. A shard's name is found through its guards, so those are now made before the small collections.

## What was measured

We feared that two more commands a table would slow `start`. On four shards and four cores, in turn, 100 collections took 2.1 and 2.4 s with zones, and 3.4 s twice without.

The gain in replay is in [the timings](four-changes-to-replay-over-many-tables.md).

On four real shards, a test shows that each small table is one chunk on its lane's shard, that no transaction spans shards, and that the rows are right after a split and a move by hand.
It uses a login with just the manual's privileges, shows that one without the two new ones is warned and placed without zones, and that an abort removes a zone which a dead process has left.

## A table that becomes busy

Replay [now gives it more lanes by itself](a-quiet-table-that-turned-hot.md), in place of what follows.

| Way on | Verdict |
|---|---|
| Move its keys to other lanes while replay runs | Not built. A key that moves to a lane which is further on misses the changes in between |
| `recopy TABLE` also spreads its collection again | Not built. A collection is replaced only while it differs from its placement, which is what makes a late call harmless, and somebody's zone could keep it on one shard for ever |
| **`recopy TABLE` gives it every lane of its shards** | Built. The table is wiped under a new generation, so no cursor stands for its keys. A small table stays on its shard, with four lanes, until the balancer splits it |

A live target's table is never wiped, so there the way on begins with a rollback.

## What is left

- Nothing notices that a quiet table has become busy, or that a busy one had no statistics. Only the lag shows it.
- After the balancer has split a small table, its lane's transactions span shards, which has not been timed.
- No test asserts PostgreSQL's counts, or lets the balancer itself split a table.
- A table that joins later is placed as before.

# Few lanes and one shard for a quiet table

## The problem

A batch pays MongoDB for each collection in it, and so does its read-back: see [replay over 900 tables](replay-over-many-tables.md). With every table dealt by key to all 16 lanes of four shards, each lane writes to all 900.

## The design

Both steps are decided at `start` and stored in the placement. One without the new fields gives the lanes that it always gave. Neither step acts below 100 tables.

1. **A quiet table has one lane on each shard.** A lane then has about 230 of the 900 tables. A table with 1/64 or more of the inserts, of the updates and deletes, or of the bytes still uses every lane. The counts are PostgreSQL's cumulative statistics. Under a weight of 1/rank, eight tables are busy.
2. **A quiet table under 64 MiB is one chunk, with one lane.** A lane then has about 64 tables. They are dealt to the shards and lanes in turn, busiest first. The table keeps its hashed key and no zone, so the balancer may split it. Its transactions then span shards, as after any chunk's move.

| Way to place a collection | Verdict |
|---|---|
| `moveCollection` | Five minutes each, and the collection stays unsharded |
| Shard it, and move its chunks together | Not tried. It takes three moves a table, and a shard takes part in one at a time |
| A zone over the whole range before `shardCollection`, removed afterwards | Built. It needs `enableSharding` on the cluster, and without that only step 1 applies |

The zones' commands refuse a write concern. A shard's name is found through its guards, so those are now made before the small collections.

## What was measured

We feared that two more commands a table would slow `start`. On four shards and four cores, in turn, 100 collections took 2.1 and 2.4 s with zones, and 3.4 s twice without.

**The gain in replay has not been measured.** One run of `realdb --shards 2 --tables 120 --scale 0.01 --writes 1000 --duration 3s peak` went through a cutover and a rollback. The machine was too busy for its figures to count, and it did not record which tables were placed.

The placement's unit tests pass. On four real shards, a test shows that each small table is one chunk on its lane's shard, that no zone is left, that no transaction spans shards, and that the rows are right after a split and a move by hand.

## What is left

- **A table that is quiet at `start` and busy later keeps its one lane**, or one on each shard. So does a busy table whose statistics are missing, or drowned by other tables' past. Two readings a few seconds apart would give the present rate. `recopy` could give a table all lanes again.
- No test asserts PostgreSQL's counts, or lets the balancer itself split a table.
- No test kills a process between a zone's making and its removal. The next call removes what is left, but an abort does not, and neither does a login that has lost its rights.
- `check` does not say that a login lacks the rights for step 2. The test bed's ordinary login lacks them, and the manual's role with the two new privileges has not been shown to suffice.
- A table that joins later is placed as before.
- The existing tests with 100 tables or more, the fault drills and the manual's scripts have not been run. The changelog has no entry yet.

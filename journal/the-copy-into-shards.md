# The copy into sharded MongoDB: what a row costs, and what was worth changing

The copy ran at 40% of plain inserts on four shards, and at a sixth of that under writes. Most figures here are single runs on shared machines, so trust only the large differences.

## The limit

In a profile of 1.2 M narrow rows on two shards, the shards had about 10,000 samples, the routers 1,700 and Tidemark 3,200, with the sweep. `insert` had 5,430 and the commit 870.
Two thirds of `insert` were WiredTiger's three cursor inserts, and 1,490 samples were `sched_yield`, which this build calls on its way down a tree.
So a row costs MongoDB at least the 26 µs of a plain insert, and 32 cores that also run PostgreSQL and Tidemark allow about 950,000 a second. Nothing that the client sends differently changes those inserts.

## Replay took the cores

We had blamed the slow copy under writes on conflicts, because the loads shrank to 220 rows. A profile at 400 writes a second showed `insert` with under a quarter of MongoDB's samples.
The rest was mostly sixteen lanes, each committing every 10 ms: a cursor, an update, a commit and an event for every change stream. Loads that queue behind those run longer, and so meet more conflicts.

| Two shards on five busy cores, one write a second for each 800 rows | Rows a second | MongoDB, µs a row |
|---|---|---|
| No writes, before and after these changes | 84,000; 68,000 to 74,000 | 40; 43 to 45 |
| Before | 12,700 | 245 |
| Loads by shard, without the look ahead | 19,800, 21,000 | 175, 156 |
| **And a batch every 200 ms, with the deeper window** | 52,300 | 56 |
| And a lane loses twelve times, not twice, before loads yield | 34,900 | 89 |
| That, with a third of the loads in flight | 52,900 | 49 |
| That, at 400 ms | 45,800 | 57 |

Only the 200 ms were kept. They add that much lag while a copy runs, and a switch's batches do not wait.
On 32 unsteady cores with four shards, three such settings gave 119,000, 136,000 and 150,000 rows a second, the last with half the loads in flight.

## Reading

A worker had two connections and held 24 MB, and each chunk waited about 100 ms for its watermark. It now has eight slots, scans of 4 MiB or more, and 96 MiB.
Wide rows went from 136 to 254 MB/s on the 32 cores. On five cores, where MongoDB is the limit, narrow rows gained nothing. A worker's peak rose from about 420 MiB to between 490 and 600, and once to 712, before the waiting loads were bounded.

The wait itself stays. Ending it needs a commit on every shard for each scan, which is the cost that the last section removed. The window hides it.

More connections had been [dropped once](mongodb-where-each-limit-is.md), because eight workers would exhaust a default server. So a worker adds them one at a time, and only while the server
keeps 32 free, or a quarter of `max_connections`. It gives them up again when that reserve is touched.

## Index builds

One `createIndexes` is one thread on each shard, whatever it makes. A copied table of many small documents now gets its indexes from three at once, which is what MongoDB runs by default.
Each reads the whole collection, so wide rows keep the single pass. With three indexes on 480,000 rows and five busy cores, the copy took 6.2 s for 7.2.
[The hashed shard index](the-shard-index-comes-last.md) has its own entry.

## Not built

| Idea | What we found |
|---|---|
| Documents in an OP_MSG sequence | From a plain client, 61 µs of MongoDB for a narrow row against 57 to 72, and 311 for a wide one against 288 to 362. The driver offers it only through `InsertMany`, which cost the client 12 µs a row for 4 |
| Fewer copies in the driver | They were 3% of Tidemark's samples in a copy of wide, `jsonb` and 1 MB rows. Avoiding them needs the driver's private session |
| Going on for long past a dead shard | Each shard's part of a chunk now waits only for its own lanes and turns, so a stall of a window's length holds up no other. Beyond that, the dead shard's rows would have to be read again, and it would still end the copy last |
| Fewer loads in flight after conflicts | 17,500 and 23,900 rows a second against 17,800 and 21,100, on a busy replica set. It was meant for a starved MongoDB on which loads and replay keep aborting each other, which these runs did not reproduce |
| Reading in the heap's order | Not tried. It is what UUID keys on a cold disk still lack |

**The reserve was too small.** With 32 connections left free, eight workers took 69 of a default server's 100, past the 60 that `TestConnectionsStayBoundedAndSnapshotsShort` allows. They all add a turn at once, so they overshoot.
A reserve of 50 gave 55 to 59. It is now 60, so such a server gets few extra readers. That cost was not timed: the benchmark's server has 300 connections, and its reserve is still 75.

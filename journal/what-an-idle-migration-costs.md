# An idle migration lets its logs rest

## The problem

A migration may wait for days before its cutover, and for days after it. With no traffic at all it made over 100 calls a second on each MongoDB shard, and over 200 on PostgreSQL after the cutover.
The goal was 30 on each, apart from the scrub, with no promised detection made slower.

`BenchmarkIdle` counts by the servers' own counters. A server log of every command then named the callers.

## The wrong guess

The leader's 31 loops were the suspects. They made under a fifth of the calls. The rest came from the workers, which kept the logs' positions moving for nobody.

| Calls a second, two shards and 10 tables | Before | After | Caller |
|---|---|---|---|
| `getMore` on each shard | 73 | about 4 | The change stream, whose requests wait for 10 ms |
| `appendOplogNote` on each shard | 15, or 26 after the cutover | 2 to 3 | Nudging idle shards, and sampling the head for the lag |
| `update` and `commitTransaction` on each shard | 20 to 22 | 3 to 6 | Batches that only move a cursor |
| PostgreSQL's head and bookmark | 20 | under 1 | Each move of the bookmark is in the log, and calls for the next |
| `BEGIN`, `advance` and `COMMIT`, after the cutover | 198 | 9 | Eight lanes, each following MongoDB's bookmark |

## The options

| Option | Outcome |
|---|---|
| Let `getMore` wait for a second | Not built. The driver fixes that wait when the stream opens, and nothing cuts it short. A rollback's drain needs every shard to pass the freeze, so it would add up to a second to the pause |
| Lengthen every period while there are no changes | Not built. The lag is the time that a sampled head takes to be reached, so an idle migration would seem to lag by seconds, and a switch refuses on that |
| Move a position only when someone has asked for it | Chosen |

## The choice

The leader tells the workers that the migration is idle once 3 s have passed with no change replayed, no job or switch, no task that moves and no command that waits for the proof.
A feed cannot judge that alone. The standby's log has no changes even at peak traffic, and its watch would fall behind if it rested then.

In such a lull (`side.Lull`) a feed samples the head every 3.75 s. The log hurries to that head, the bookmark moves once, and each lane commits once. So the lag stays a true measure.
Between samples MongoDB's stream is asked once a second, and nobody nudges. Any change ends the lull, and so do the checks that precede a switch.
A lull only decides when calls are made. No cursor, bookmark or fence depends on it.

| Step, each on top of the last. Before / after the cutover | PostgreSQL | The busiest shard |
|---|---|---|
| v0.4.0 and its fixes, three runs | 44 / 186, 46 / 222, 46 / 213 | 109 / 114, 136 / 135, 134 / 129 |
| The lull, with a sample every 1.75 s and a request every 0.5 s; a batch with no changes is one statement on PostgreSQL. One run | 27 / 22 | 34 / 36 |
| A sample every 3.75 s, beside the warden's new rounds. One run | 28 / 22 | 31 / 31 |
| A request every second; one listing of collections in a round of the fence; one connection fewer in the look for arbiters. Three runs | 30.3 / 23, 29.3 / 22, 28.8 / 23 | 27 / 26, 27 / 29.9, 26 / 29 |

The first and last rows ran side by side on four cores, and the lowest old figures come from the run in which those were busiest. The changes within a row were not measured apart.
By the counts, the single statement saves 18 calls a second, the slower request one and the shared listing two.
Before the cutover, 9 of PostgreSQL's calls are the scrub's: the benchmark holds it with a cap, and the throttle samples the server ten times a second while it has a task.

With 300 tables the last row is 29 / 23 and 27 / 28, from 49 / 241 and 145 / 155.

## What it costs

The first write after a lull came back from MongoDB in 1.3, 0.4 and 1.2 s, where it took 0.7, 0.3 and 0.3 s. From PostgreSQL, which pushes its log, it took 0.13, 0.07 and 0.07 s against 0.26, 0.03 and 0.06.
If replay gets stuck during a lull, the lag begins to rise up to 3.75 s later. Each pass of the scrub ends the lull, and it begins again 3 s after the pass.

## What is left

- **A replica set misses the goal**, at 64 / 54 from 175 / 151. It also takes what routers and config servers take for a shard. About 21 are the drivers' heartbeats, by which each process cuts off a frozen server within 2 s,
  and about 20 are the fence's look at users and roles, twice a second. Both are promises. Each router of a sharded cluster likewise gets about 30 heartbeats a second.
- **After `finish`** PostgreSQL takes 10 to 12 calls a second, where it took 9 to 10, and the busiest shard 12 to 13, where it took 14 to 15. The leader goes on freeing the locks of dead gateways, raising a shutter that comes late,
  and looking for a restored source. Half of PostgreSQL's calls set up a new connection for each look. One that was kept open would keep the operator from dropping the database.

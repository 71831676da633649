# The way to a cutover over 900 tables

## Where the time went

`realdb --shards 4 --scale 0.25 --writes 20000 --duration 8s peak` has 4.5 M rows in 900 tables. This is one run of 9e6c6175 on a VM of 32 cores, with every node's goroutines sampled twice a second.

| Step | Seconds | What it waited for |
|---|---|---|
| `start` | 44 | 900 `shardCollection`, 16 at a time, with most cores idle |
| Setting up replay, and the wipe | 3 | Three listings for each collection |
| The copy | 45 | The throttle for its first 33 s, and then the target and replay |
| Closing the gates | 1 | |
| The sweep and the audit | 16 | The throttle, and turns on PostgreSQL's connections |
| `cutover`, before its pause | 26 | 900 `collMod`, for the validators |

We had guessed at the conflicts between loads and replay, and at the leader's work for each table. Neither showed. Half of the 135 s was two commands of MongoDB's.
The lag was 6 s at the copy's start, and about 1 s or less afterwards.

## Why a collection costs so much

A profile of the servers shows no one hot spot. The database's primary shard coordinates each `shardCollection` through many durable steps, and makes the files of the collection and of its cached chunks, even if another shard is to hold it.
That took 70 ms of the primary shard's CPU and 25 of the config server's. A plain `create` took 12. A `collMod` took 22 on every shard and 45 on the config server.

## The design

1. **A quiet table's collection is made with the validator that a cutover needs.** Replay and the copy bypass it from the start, as they already did after a rollback.
2. **`start` leaves the small tables' collections to the first copy.** It puts them on the list of tables being wiped, which replay passes over. The copy queues all tasks, holds those tables', and opens them in 16 batches. Each batch gets the steps that a whole copy gets: the wipe, the open gate, and the wait for the source's transactions.
3. **Tables that are loaded leave the copy, twice.** They have been through all its steps, indexes included, so the state has no third kind of table, which is what ended [the earlier trailing sweep](the-sweep-trails-the-copy.md). It is done only while collections are still being made.
4. **The audit reads a whole piece in one scan.** Beside production each 48 KiB had been a scan, with two queries of the catalog.

A leader may die between a collection's `create` and the end of its `shardCollection`. The next one at first replaced that collection, as it does any that is sharded wrongly.
Only the old UUID stops a late replacement, and the first leader's command keeps that UUID, so an empty collection could have taken a loaded one's place. The wipe now shards it where it is.

| Not built | Why |
|---|---|
| Leave the coldest tables unsharded | It would save most of the commands. But they would all lie on one shard, and the balancer could not split one that grows |
| A job for each batch | Several rules take a copy without named tables for the whole one, and each job starts the lanes again |
| Set the validators in the background | It is the same 26 s of the same shard, which the collections already keep busy |

## Figures

These are single runs on a VM of 32 cores, with default settings. The cores waited for the host's for 437 s in the first and 1 s in the second, which also has [a new throttle](../docs/throttle.md). So they do not say what each change gains, except in `start` and `cutover`.

| Seconds | 9e6c6175 | 57bc2b6c, or nearly |
|---|---|---|
| `start` | 44 | 9 |
| From there until the last row | 48 | 51 |
| From there until ready | 17 | 5 |
| The `cutover` command | 26 | 3 |
| **In all** | **135** | **68** |
| The longest lag that `status` gave | 4.1 | 2.2 |

**The goal of 60 s was missed.** The copy now ends when the collections do.

| 120 collections on four idle shards, ms each | |
|---|---|
| Zone, `create`, `shardCollection`, and the zone's removal: 4, 16 or 48 at once | 48, 27, 27 |
| The same without `create`, and so without a validator | 25 |
| A ranged key, with no zone | 22 |
| `shardCollection` over all shards | 35 |
| `collMod` | 19 |

So the limit is 24 s for 900 collections, and about 35 s with the start, the last sweep and the cutover. Beside the copy each took 50 ms, with a third of the cores idle.
We took that for longer waits at each durable step, and now make 48 at once, across batches. In one pair of runs over 400 tables on a busy machine, the copy went from 38 to 29 s.
Of the 9 s in `start`, 5 are PostgreSQL's tables, which are enlisted one at a time.

## Against v0.6.0

The same command with `--limit 160s`, on a VM of 32 cores that ran nothing else, with default settings. The two builds took turns, three times each. The time to a cutover leaves out the 8 s in which the benchmark probes the lag.

| | v0.6.0 | 8f057136 |
|---|---|---|
| **Seconds from `start` to a cutover** | Not ready after 179, 187, 187 | **93, 80, 72** |
| `start`, s | 70, 38, 36 | 9.5, 10, 10 |
| The copy, s | 101, 101, 60 | 68, 57, 52 |
| From there until ready, s | Over 8, 48, 92 | 12, 9.0, 6.5 |
| Reads' p99 in the control, ms | 2.9, 2.1, 1.8 | 2.1, 2.1, 1.4 |
| Reads' p99 in the copy | 6.5, 7.0, 2.8 | 5.3, 4.1, 3.4 |
| Updates' p99 in the control | 6.0, 3.9, 3.9 | 4.9, 4.3, 3.2 |
| Updates' p99 in the copy | 79, 99, 69 | 77, 67, 58 |
| MongoDB's CPU for a write before the cutover, µs | | 320, 412, 358 |
| Lag p99 then, s | | 0.53 each time |
| Lag p99 on the way back, s | | 0.75, 1.4, 0.91 |
| The cutover's pause, s | | 0.40, 0.38, 0.46 |
| The rollback's pause, s | | 1.3, 0.90, 0.89 |
| The largest process, MiB | | 493, 491, 491 |
| Every value | Not compared | Equal each time |
| Seconds that the cores waited for the host's | 725, 669, 2 | 206, 34, 17 |

The job now ends, but misses its 60 s, and production's p99 is far from its 10%. Making 48 collections at once shows no gain here: the single run above took 68 s without it.
Updates' p99 stays at 59 ms or more after the copy and the sweep, so bulk work alone does not explain it. All the servers share this machine's cores and disk, and we have not found the cause.

## What it costs, and what went wrong

- Each early sweep started the lanes again. On eight shards with a standby, that gave 3 to 4 s of lag each time. They now [take up its orders as they run](new-orders-for-running-lanes.md).
- An abort had to remove 900 validators, which took minutes on that cluster. A quiet table's copy is now shelved with its validator.
- A change of plan in mid-copy makes all the remaining collections before it goes on. At first it also removed the copy's zones, and failed on an error code that no test had met.
- Without the rights for zones, no table counts as small, and `start` still makes every collection.
- 9,000 tables have not been run since.

## Loads beside a dead shard were not built

A copy could note the ranges that a dead shard is owed, go on with the others, and read those ranges again later. But the copy ends only when that shard has its rows.
If the shards are the limit, it needs as long for them afterwards, whatever the others have done. If the source is, the second reading takes as long as the first.
So by this reasoning, which was not measured, it pays only where the limit is something else or the shards stall in turn. It stays a known issue.

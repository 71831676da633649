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

| Not built | Why |
|---|---|
| Leave the coldest tables unsharded | It would save most of the commands. But they would all lie on one shard, and the balancer could not split one that grows |
| A job for each batch | Several rules take a copy without named tables for the whole one, and each job starts the lanes again |
| Set the validators in the background | It is the same 26 s of the same shard, which the collections already keep busy |

## What it costs

An abort that keeps the copy now removes 900 validators even if no cutover was tried. An abort in mid-copy waits for the commands under way, and closes the names that have no collection yet.

# The way back reads each shard apart, and stays one stream

## Problem

From a sharded MongoDB, replay came back at about 20,000 changes a second, a quarter of the peak. Such a migration could never roll back under load.
There were two causes. A router merges its shards' events on one thread. And every update cost a snapshot read of its document, because
[post-images are off](mongodb-without-post-images.md).

All figures are from `bench/realdb return`: 1 M `$inc` updates, 30% on ten keys, in transactions of 250 across the shards, timed from `resume` until PostgreSQL has the last.
There were eight shards of three 4-core members, two 8-core routers, and 8 cores each for PostgreSQL and Tidemark, on shared virtual machines about 3 ms apart.

## The limit

A plain client with one stream for each shard read 156,000 to 226,000 events a second, in twenty runs. Our pipeline, the batch size, the wait and expanded events made
no difference beyond the noise. So a stream gives about 25,000 a second whatever is asked of it, and a shard with three of the hot keys has 18% of all events. That alone caps a merge at 140,000.

## One stream or many

| Option | |
|---|---|
| A stream for each shard in the core, with lanes for each | A key changes streams when its chunk moves. That needs the balancer held off, a fence between streams for moves by hand, and a conversion of every stored position. Not built |
| **One stream in the core, merged in the connector by resume token** | That is the router's own order, so positions stay as they are and chunks may move. One process must take every event, but so must PostgreSQL. Chosen |

A test reads the same log both ways and compares the positions. So a user who may not list the shards, or a router that refuses the undocumented `$_passthroughToShard`, only loses speed.

The router's stream also finds new shards, which we now have to. Before the merge passes a time, it reads `config.shards` at majority after that time, and starts again if the list has changed.
That read took 70 to 90 ms with one config server, whose journal it waits for. A local read would be quick, but a deposed primary could answer it.

## Partial rows

An update's description has the new value of each field that it set. Where those are whole columns, it is a partial row, which the core already had for PostgreSQL's large values.
PostgreSQL takes it by an `UPDATE` of those columns, and the proof reads back only them. A column under a unique index, a foreign key or a sequence is first made whole from
PostgreSQL's own row, and so is a whole batch if the `UPDATE` is refused.

- A date that is set without its `__us` companion may meet an old companion of the same millisecond. We cannot know without the document, and `updated_at = now` is the commonest update of all.
  At first a date within 10 s of its commit went without a read. A date that was set, cleared and put back within those 10 s then reached PostgreSQL without its microseconds, so every such update now reads its document.
- Past the snapshot window, an update used to be left out if any later one had its key. A later partial row no longer stands in for it, so the scout now works by column.
- A change of shard key is a delete and an insert, which two shards log at times of their own. With the delete last, the row was lost: account 22 of 200 in the test. Such a delete is now checked against a snapshot.

## What each change gains

| Build | Thousands a second | Largest process, MiB |
|---|---|---|
| 45c2524 | 18, 20, 20 | 396 |
| Partial rows alone | 27 | 450 |
| Shards apart alone, with three windows each | 46 | 778 |
| Both, with the replica set's windows (b3a26bd) | 34 | |
| Both, one stream a shard (a57b1f1) | 82, 82 | 408 |
| Both, two windows of whole seconds a shard | 119 | 439 |
| Both, three (2b4df91) | 146, 152, 138, 129 | 749 |
| **The same, with each window's queue bounded (de82b63)** | **135, 161, 160** | 452 |
| 2b4df91, on a table with three more indexes, one of them unique | 67 | 407 |

**The first build was hardly faster than the old one.** On one 32-core machine with four shards it gave 26, 31 and 31 thousand against 24, 28 and 29, for three to four times MongoDB's CPU.
We had reused the replica set's windows, which cut a second by its counter. A shard has few of the cluster's times, so the planner opened dozens of empty windows for each second, and each
read a full reply before it found out. Windows of whole seconds are never empty by a wrong guess.

**The second took too much memory.** The last window has no end, and filled its reader's whole allowance whenever PostgreSQL was the slower one.

About 2 s of each run is the start: opening the streams, and PostgreSQL's first batches on cold pages. With two windows, the seconds after that carried about 175,000 each.
The table with a unique index is slower [only because it stays on one shard](mongodb-where-each-limit-is.md#the-way-back-with-a-unique-index).

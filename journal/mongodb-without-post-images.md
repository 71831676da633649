# Doing without post-images on a sharded MongoDB

Updates of whole columns have since come to [need no document at all](mongodb-way-back-by-shard.md). What follows still holds for the others.

## Problem

In a fault run, a shard that was killed while live never started again. Its log repeated `cleanupPreImagesCollectionAfterUncleanShutdown`.
Tidemark had turned `changeStreamPreAndPostImages` on, so a setting of ours could take the live ledger down. For a while the manual only warned, and advised three members a shard.

## Cause

After an unclean stop, `mongod` rebuilds its prepared transactions, and with them their uncommitted pre-images. It then truncates each collection's expired range of
`config.system.preimages` (`startup_recovery.cpp`). WiredTiger finds the ends of a range by searching near them, so it touches the neighbouring records even if the range is empty.
If a neighbour is prepared, the truncate gets a write conflict and is tried again. The transaction cannot end before the server has started, so that never stops.

We read that from the source and the log, and tested what it predicts on one member with `prepareTransaction`. A small letter is a committed update of collection `a` or `b`,
and a capital is a prepared one, in order, before `kill -9`.

| History | 8.3.7 | 8.0.23 |
|---|---|---|
| `aA`, images off | Starts | Starts |
| `ab` | Starts | Starts |
| `aA`, `aAa` | Starts | Starts |
| `A` | **Stuck** | **Stuck** |
| `abAB`, with or without a checkpoint before `A` | **Stuck** | **Stuck** |
| `abA`, `abB`, each with new UUIDs | Both started | One stuck |

So the prepared pre-image must be its collection's oldest, or the newest of a collection that another follows in the order of their random UUIDs. With two busy collections that is the usual case.
Only transactions across shards are prepared, so a plain replica set is safe.

**The advice of three members was wrong.** Secondaries hold prepared transactions too: with all three killed, all three stuck, on both versions.

**A way to start.** The truncate runs only after an unclean stop, and a standalone server rebuilds no transactions. So start it standalone and stop it cleanly. `SIGTERM` to the stuck process does not help.
On 8.3.7 a shard of three stuck members came back 3 times of 3, with its transaction committed. On 8.0.23 the members started, but only 1 shard of 5 elected a primary; where we looked, its members stayed in `RECOVERING`.
We did not find out why. We guessed at a checkpoint from before the shard was added, and a later checkpoint changed nothing. Without images the same crash healed by itself.

## Options

Only the chosen one was built.

| Option | Why not |
|---|---|
| Refuse the affected versions | Both that we could run are affected, so it refuses every sharded cluster |
| Keep harmless pre-images next to the real ones | They expire, and we cannot choose UUIDs to put them between collections |
| `updateLookup` | It gives the present document at an old position. After a restart of the reader, a replacement's older document can follow it, and the key goes backwards |
| Read a reply's keys at its last commit | That snapshot can hold a transaction that is logged later, so a change would carry a future version, and the proof could report a false mismatch |
| One snapshot read for each commit | Exact, but a query for each transaction. Kept for the cases below that need it |
| Apply each update to the source's row | Exact at any age while the source is right. A wrong row there would stay wrong, and the proof, which believes the log's rows, would agree with it |
| **Read a run's keys at its first commit, and apply the updates** | Chosen |

## What makes it exact

- The first snapshot may already hold a key's next transaction, which is visible from its commit time and logged later. Applying it again gives the same end, by other steps.
  So only a transaction's last update of a document is given. No later transaction can be in that snapshot: it could not write the document until this one was logged.
- A transaction that a run's end may have cut is read at its own commit. So is an update that does not fit, that is very long, or that names both `"a.b"` and `a.b`.

Snapshots last 5 minutes by default, and the oplog much longer. Stopping there would have turned a short outage into a halt. So past that, a second stream reads keys up to the present.
An update that is its key's last change takes the present document, and any other is left out. Every change that is given is still the version of its own position, so no state
has to outlive the reader. The same path took updates from before `reshardCollection`, `unshardCollection`, `moveCollection` and `movePrimary`, each tried once.

The proof had assumed that a lane at a position holds every change up to it. With the window cut to 1 s, [a second recorder](fault-tests.md#a-second-recorder) got two kinds of false report:

| False report | Cause | Fix |
|---|---|---|
| Up to 12 mismatches during a catch-up | A verdict fell between an update that was left out and the change that overtook it | A verdict waits until the lane has passed every such change (`side.Skipper`) |
| Wrong versions after a worker restarted | The new reader left out an update that the earlier one had applied, and so expected the version before it | What an earlier owner applied can make a suspect there, but no wrong version |

Holding the cursor back instead would need unbounded memory, since under traffic the pairs overlap up to the present.

What is lost: `every_version` cannot be kept past the window, and halts. By reasoning, a unique value whose release is left out can make the source refuse a row until `repair`.
A replica set keeps the server's images, which have neither limit.

## Cost

A backlog of 200,000 `$inc` updates on two shards, run alternately on a shared 32-core machine under a load of 20 to 35 (`-bench Log/shards=2/inc`).

| | Updates a second | Server CPU, µs each | Own CPU, µs each |
|---|---|---|---|
| Post-images | 27,000, 33,100, 28,500 | 45, 42, 48 | 8, 8, 9 |
| Snapshot and update | 28,300, 28,400, 31,200 | 57, 51, 54 | 16, 15, 13 |
| Past the window, one reply a turn | 7,600 | | |
| Past the window, eight replies a turn | 19,600, 17,700 | | |

Each turn past the window waits for the stream to reach the present, hence the eight. The table leaves out what the application's writes save by storing no pre-image.

## Getting back inside a short window

With the window cut to 1 s and replay paused for 6 s, the second recorder waited 90 s for `ready` in vain. At about 100 writes a second, lag stayed at 1.4 to 3.3 s.
It did so on six cores of its own too, with CPU to spare.

A trace showed that 305 runs of 306 went past the window, and that the next reply was already waiting almost every time. Such a turn took 0.29 s, most of it in five rounds of oplog notes,
however few its events. The reader queued five replies and fetched one as one was taken. So each covered one turn and was about six turns old, which kept the next turn past the window.
Only full replies were joined. Verdicts waited too, since every turn left out another update.

| Option | Age of a turn's first event | |
|---|---|---|
| As it was | About 6 turns | Measured: 2 s |
| Join the replies that are queued when a turn begins | About 2 turns, since the queue fills early in a turn | Not built |
| **Join small replies as they arrive, up to 4 MiB** | About 1 turn | Chosen |

The same scenario then needed two turns past the window, and was ready within 4 s of the workers' restart. Joining changes where a run ends, and no event's document or position.
`TestReaderGivesAllThatCameWhileTheCallerWasBusy` fails without it.

By reasoning, a window shorter than one turn plus the stream's delay still cannot be regained under traffic. Nor can one shorter than six turns, once a turn brings more than 4 MiB of large events.

## Tests

`TestShardStartsAfterACrashAmidTransactions` kills a shard that holds prepared transactions, and then checks every committed version in the log. With the images on it fails: the shard does not start.
Five more changes each made a test fail: keeping a transaction's earlier updates, trusting a cut transaction, ignoring the ambiguous names, leaving nothing out past the window, and not restarting a full scout.

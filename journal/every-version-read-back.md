# Reading back every version

## Problem

A follower read its lane's keys back every 500 ms. A hot key gets a new version with every batch, 50 in that time,
so 49 of them were never read. The test of a very hot key planted a lasting bug, and passed. One bad write passed too.

## Options

| Way | Extra calls | Why, or why not |
|---|---|---|
| Read each batch back before the next | One a batch, of all its keys | The lane waits for every read, and most keys need not be read yet |
| The batch carries digests of what it should replace | None | Five connectors to change. PostgreSQL and MongoDB would still need a read. The row store's primary has no rows, only a cache of what it was told. Replicas of a shard that differ by damage would differ on whether to refuse |
| Compare the standby's own log of replay's writes | None, but the log doubles | Shows what the store was told, not what it holds. All four sides leave replay out of their logs on purpose |
| **Read only what the next batch would replace unread** | One a batch, if it repeats a key | No connector changes, and the proof still comes from stored content |

Only the last was built. The migration makes at most about 10,000 batches a second however many shards it has, so at 400
shards each takes at most 25 more lookups a second, and one with no hot key takes none.

## Why it cannot report falsely

A lane's read can be wrong in one way: another owner has moved the lane. So a mismatch counts only after an empty
batch has committed from the same cursor. That costs nothing until there is a mismatch. A row that the standby refused
is left to its own blocker. The simulator and the fault drill treat any other wrong version as a broken promise.

The drill can fail: see [the manual](figures-of-the-proof.md#false-reports). But a build that only ignored the changes since a verdict's read passed
two minutes of it, probably because few hot keys come to trial there. The simulator and the unit tests catch that one.

The record is durable before the batch that destroys the evidence. After a crash the new owner is shown the changes up to
the stored cursor first, and then checks them like its own.

## What the user sees

The key no longer differs, so it cannot be a mismatch: the next retrial would strike it off within a second, perhaps unseen.
It does not block a switch either, since the data is right and nothing could clear it. It is a list in the state, and an event in the history.

## Cost

One build with the read and one without, in turn, under load averages of 10 to 90. The backlogs are
`tidemark bench backlog --rows 500000` and `realdb --scale 0.3 backlog`. The lag is `realdb --scale 0.1 --duration 8s --writes 15000 lag`.

| | Without | With |
|---|---|---|
| Backlog into the document store, thousand changes/s | 556, 362, 368, 286, 342, 339, 307, 520 | 361, 368, 267, 184, 308, 343, 425, 424 |
| Into the row store | 510, 325, 383, 334, 304, 401, 396, 485 | 369, 345, 257, 258, 240, 254, 347, 351 |
| Into MongoDB | 99, 75, 87 | 95, 124, 34 (the load had doubled) |
| Lag to MongoDB, p50 and p99, ms | 44/207, 42/256, 39/69 | 41/65, 41/65, 40/283 |
| Lag to PostgreSQL | 23/55, 19/40, 19/41 | 21/62, 19/37, 20/52 |

The medians are level into the document store, for 5 to 10% more CPU, and 23% lower into the row store.
A read of the row store waits until its storage nodes have applied the batch before, which the lane used to overlap with
the next. Those nodes keep each version for a second, so the read could run beside the next batch, at the old position.
That was not built. It would lose a finding to a crash in between.

A lookup on MongoDB writes one to four notes to the oplog, to be sure of the present, and one on PostgreSQL may write to the WAL. A read that only
clears a version needs no such proof, since it found the very value. So the first read is a plain one, and only a mismatch is read again in full.

At first a switch did not wait for these reads at all, and the batch that reached its fence went unchecked for what it replaced.
A reading of this entry (by a model) listed that, and `TestTheBatchThatReachesAFenceIsCheckedForWhatItReplaces` showed it: a bad write was overwritten, and left no record.
A lane's reads now get 100 ms of the pause. A slower one is still cut short, since the pause has a limit and the key ends right. [The manual](../docs/guarantees.md#what-the-proof-cannot-see) says so.

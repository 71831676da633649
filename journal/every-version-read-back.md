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

The record is durable before the batch that destroys the evidence. After a crash the new owner is shown the changes up to
the stored cursor first, and then checks them like its own.

## What the user sees

The key no longer differs, so it cannot be a mismatch: the next retrial would strike it off within a second, perhaps unseen.
It does not block a switch either, since the data is right and nothing could clear it. It is a list in the state, and an event in the history.

## Cost

`tidemark bench backlog --rows 500000`, changes a second, in turn, on a machine that others were using:

| | Before | After |
|---|---|---|
| Forward | 365,000, 367,000, 500,000 | 398,000, 452,000, 404,000 |
| Reverse | 278,000, 346,000, 382,000 | 270,000, 270,000, 328,000 |

A read of the row store waits until its storage nodes have applied the batch before, which the lane used to overlap with
the next. That is the loss in reverse.

A switch does not wait for these reads. A fence record cuts one short, and the batch that reaches it goes unchecked
for what it replaces. That is the one hole left, and [the manual](../docs/proof.md#what-the-proof-cannot-see) says so.

# A copy owes a silent shard its rows

**Found by** reading the code, and kept as a test that was expected to fail. Every chunk has rows for every shard, so a dead shard's shares filled each walk's window, and the copy stopped on all.

## The fix

A part of the target that has kept a worker's loads waiting for 20 s is *silent*. Its shares are dropped, and the walk notes their ranges as a *debt*. One dropped load at a time goes on, to show when the part is back.

- **Another shard must be going on:** it takes its loads, and replay has passed the share's own watermark there. A stall of all replay, or of the whole target, would otherwise have the source read for nothing.
- **The board stores the debt with the task's progress,** so no lost worker or leader keeps one without the other. When the run ends, each debt becomes a task that loads only those parts.
- **Debts come after all other tasks,** and those of different parts run at once.

Memory stays within the window, plus one share for each silent part. The source is read once more for each debt.

## Does it help against a slow shard?

We ran the real walk and copier on a simulated clock: 4,000 chunks, eight slots, and eight shards that need 400 s. A stand-in took the board's place. In the first three rows each shard stops once, in turn. A fast source reads all in 40 s, and a slow one in 280.

| Seconds for the copy: fast source, slow source | Waiting, as before | Silent after 3 s | After 10 s | **After 20 s** |
|---|---|---|---|---|
| Stops of 6 s | 419, 420 | 412, 447 | 420, 419 | 420, 419 |
| Of 12 s, as in an election | 444, 444 | 419, 480 | 418, 476 | 444, 444 |
| Of 30 s | 568, 569 | 437, 581 | 437, 580 | 482, 596 |
| One shard, for 120 s | 519, 519 | 522, 521 | 522, 522 | 522, 522 |

Where shards were passed over, the source was read 17% to 65% more.

**So it is no cure for a slow shard.** One outage costs its length either way, since that shard still has its whole share to take. Stops in turn gain only if the source has several times the copy's rate to spare, and lose if it has not.
We chose 20 s, which leaves elections and checkpoints to the window, and costs production no second reading for them.

**The first version was slower than waiting:** 743 s against 568, for stops of 30 s. It paid debts in their order, so all slots loaded one shard at a time. It also joined debts that were 32 chunks apart, and so owed each range to several shards. We changed both together.

Nothing was timed on real servers.

## What is left

- **No further table is begun.** Opening a gate is a barrier on every shard, since the dead one's lanes must not go on passing over that table. Tables are opened only as their turn nears, so with many small tables the copy soon stops. Going on would need a gate for each shard.
- An unsharded table on a dead primary shard is read to its end, and all of it is owed.
- The status counts a row when it is first read, though it may be owed.

**Tests.** `TestCopyGoesOnBesideADeadShard` now runs the debts as the board would, and its stand-in heeds its context. It, `TestTheCopyGoesOnBesideAShardThatIsDeadOrFrozen` and, on real servers, `TestCopyOwesADeadShardItsRows` fail without the fix.
`TestCopyPassesOverNoShardWhileAllOfReplayStands`, `TestADebtOutlivesItsWorkerAndItsLeader` and `TestDebtsToDifferentPartsArePaidAtOnce` hold the three points above.

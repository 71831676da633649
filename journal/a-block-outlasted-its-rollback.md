# A write block that outlasted its rollback

**Found by** a tester (a model), who killed the leader while a later wave's rollback had [stopped the earlier wave](a-pass-for-the-write-block.md), on two shards under load.

## Problem

The command sent the rollback again to the next leader. One transaction across shards began just as that leader set the block, and prepared. Its commit and the block then waited for each other for 4 s.
The rollback was given up, the earlier wave was let go, and the side reopened with the command unfinished. Nobody can call it off, and beside new transactions it never ended.

| Time from the command | What the applications met |
|---|---|
| Up to 4 s | No write of either wave |
| 4 to 30 s | The later wave's plain drivers got error 371. The sender still killed the block's waits, so the others went on |
| From 30 s until the run ended, at 140 s | The sender had given up. Nearly every write of both waves timed out |

No write was lost. The keeper did next to nothing, for two reasons. MongoDB's record says that the block is on only once every shard is done, so the keeper saw none to lift, and tried once a minute.
That try began with a write to each shard's oplog, which waited behind the block, so it seldom came to kill the block's wait.

## Options

| Option | Outcome |
|---|---|
| Keep the earlier wave stopped until the command ends | Not built. A frozen shard would stop the healthy ones' work without limit, and a dead sender stops nobody |
| Make the stop airtight | Not built. A slow shard can outlast the rollback as well. We did not find out how that transaction passed; a router that heard late is our guess |
| **The keeper ends an unfinished command** | Chosen. While one is unanswered it clears the way beside all its duties. If the record shows one under way on a live side, and every shard answers, it stops the work again and lifts the block |

The end of one stop no longer gives back the rights that a later one has taken.

## What is left

In that run the gateways took no write of the later wave for 8.6 s: the dead leader's stop of 3 s, the second try, and its reopening. That is over the promised 5 s, and the keeper comes too late to shorten it.
With one shard made to take 2.5 s over each step of the command, the block outlasted the opening by 103 s without the fix. With it, that took 21 and 10 s, during which the gateways were stopped again and again.
A cutover used to begin while such a command was unfinished, and its payments then waited for 31 s. Now it waits for the command before its pause, and is refused if that takes over 15 s.
A refusal at once would also have hit a healthy cutover that follows a rollback closely.

**Tests.** `TestBlockThatOutlastsItsRollbackIsEndedAndLifted`. Without the fix its keeper waited for four minutes, and left the command unfinished. `TestCutoverWaitsForABlockThatIsStillBeingSet` has the cutover.

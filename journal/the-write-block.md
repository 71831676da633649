# MongoDB's write block stands behind the roles

**Found by** the testers of clients' records and the developers (models). It closes most of [what the roles and the shutters left](writers-whom-roles-do-not-stop.md).

## Problem

A closed MongoDB acknowledged writes that never reached PostgreSQL. They came from a user who had just been made, from one defined on a shard, and through a router that could not read rights.
A validator stopped their inserts after a rollback, but no delete, nothing before the first cutover, and nothing within a sharded rollback's pause. It also brought three stalls: a chunk that could not move, a cutover that needed every config secondary, and an opening that waited for a report.

## Options

| Option | Outcome |
|---|---|
| Validators, renames, views | Tried before. None stops a delete without a gap |
| The write block in place of the roles | It stops no read, and on shards it stuck for about 60 s in 4 of 5 tries while the application still ran |
| The block on any cluster, with `bypassWriteBlockingMode` given to the known users | Not built. Only a role of `admin` can carry that right, so Tidemark would need to be a superuser. A router with old rights would also have the old bypass |
| **The block behind the roles, where the migration has the cluster to itself** | Chosen. Elsewhere the shutters stay, and the operator accepts the gap by name |

We had first rejected the block because it covers every database. That is still so, and most of the code is about whom it would harm.
A new application gets a user before it has a database, and under the block could never make one. So a user who may write elsewhere counts as a neighbor, as another database or collection does.

## What MongoDB does, measured on 8.3

| Case | Replica set | Two shards |
|---|---|---|
| Set, lift | 2 to 8 ms | 10 to 25 ms |
| Set beside an open transaction | Gives up at `maxTimeMS`, and leaves nothing | Goes on. A lift then fails with error 117 |
| That transaction commits, sends its next command, or is killed | | The block lands within 15 ms |
| That transaction **aborts** | | The abort queues behind the block, which waits for it. It took 86 s |
| `killOp` of the shard's waiting command | | The queue drains, and the config servers ask again at once. After several kills in a row they back off: one try of five took 6.3 s beside four busy writers, and the others 0.15 to 0.6 s |
| Lift while a shard's primary is frozen | | The shard had a new primary after 11 s. The lift was still stuck after 46 s, and ended 1 s after the old one woke |
| A `reason`, to mark the block as Tidemark's | Kept, and enforced | Dropped |

We had guessed that killing the sessions was enough. It is not once an abort is queued, which is why the earlier tries stuck although their sessions were killed. So the sender kills the transactions in the way, and after 0.3 s the waiting command too.

The frozen primary was found only after the first version had passed its tests. Each command now waits until every shard's primary has answered a note, which leaves the 30 ms of the command itself.
An opening waits 2 s for the lift, and then leaves it to the keeper. A rollback does not wait for silent config servers, or for an earlier command that is stuck.

## Whose block it is

The command takes no condition and carries no mark. Lifting every block on a live side would undo an operator's. So the state counts the commands that were sent, answered and covered by a lifting.
While one is unanswered, any block on a live side is taken for a late one, and `finish` keeps the state so that the leader goes on looking. A single flag was not enough: a lifting could clear it just after another caller had set the block.

A shard that is restored alone brings back its own block, of which the config servers know nothing. A live sharded side is therefore told to lift again whenever it is opened anew, and once a minute.
That was every 5 s at first, until the frozen primary showed that each command is a small risk.

## The order

The block is set after the roles close and lifted before they open. In 32 switches on two shards, under transactions of the gateway and of plain drivers, the drivers met `Unauthorized` 6,635 times and the block never.
A sharded cutover lifts it just after the seal, while it can still be given up. Lifting in the opening would have made every shard's primary a condition of the opening, after PostgreSQL has closed.

## Cost

Five switches each way with and without the block, in turns, on two shards and four cores of a busy machine:

| Pause, ms | Block | Shutters |
|---|---|---|
| Rollback | 545, 577, 635, 856, 918 | 413, 419, 437, 639, 730 |
| Cutover | 190, 222, 272, 407, 1,400 (the first) | 425, 468, 492, 508, 563 |

It needs four more privileges. Setting it calls off index builds, so while one runs the shutters stand in for a block that is not yet set. Only a replica set's freeze goes ahead and calls it off. While it is on, only an administrator can make a collection.
An administrator's write to a side that was rolled back is no longer refused by a validator. It goes on record as foreign, as before the first cutover.

## The refusals

`shared_cluster`, `shared_database`, `no_write_block`, `gateway_fence` and `no_bypass` are risks that the operator accepts by name. A cluster that holds only the migration meets none.
`shared_database` was first refused at `start`. That turned away every later wave, since only the stored plan says that a collection is an earlier wave's. It now blocks the cutover.

`gateway_fence` is asked only where Tidemark's user can make no role, as on Atlas, where `check` sends the operator to that setting. At first it was asked of every file with `fence: gateway`.
That turned away a reproduction of an earlier bug, which chooses the setting on a server that has roles. Such a file has given the roles up by name, and still gets only a warning.

The validator that does without `bypassDocumentValidation` was to be deleted. It stays, because a migration without that right may be live already, and its rollback must go on.

## What is left

| Case | Why | Test, expected to fail |
|---|---|---|
| A later wave has no block, and a snapshot session can begin on the first wave's collections | Those are live. A refusal would meet every later wave, which is an ordinary use | `TestNewUserCannotDeleteInALaterWave`, `TestSnapshotSessionFromBeforeALaterWavesCutoverMissesNoWrite` |
| Other data appears while MongoDB is live, or a table has left the plan and its collection is empty | There is no block, and nobody is asked: no risk may hold up a rollback | |
| A user is made, and writes, between the seal of a sharded cutover and its being given up | See the order above. Such a write is itself a cause of giving up | `TestNewUserCannotWriteInAShardedCutoverThatIsGivenUp` |

The fault drill keeps a twin database on its cluster, so it runs with shutters. The block has met faults only in `TestTransfersThroughFaults` and its own tests.

**Tests.** `TestWriteBlock`, `TestOnlyWhatWeakensTheFenceIsARisk`, `TestNoWriteOfAUserMadeDuringASwitchIsLost`, `TestBlockIsLiftedPastAShardsPrimaryThatHasFrozen`, and those of the three stalls.

## Tried afterwards

The block was where the fence had it after each of 20 switches with the leader killed, half of them on a sharded cluster, and after `abort` and `finish` with the leader killed.
So it was after 14 switches that were given up because a replica set's primary was killed or frozen, 8 of them rollbacks.

One case failed. With `setUserWriteBlockMode` revoked on a blocked standby, the cutover was refused as `no_write_block`, and offered `waive`.
After that it was decided, and neither side was open until the right was granted again. A block that should be gone is now lifted before the switch begins, which fails while that is harmless.

## Two things seen once

A fresh sharded cluster was prepared with the block still off, and an insert was taken. The likely cause is the index builds that a new cluster runs on `config`, since any build put the block off. Builds in MongoDB's own databases, which the block spares, no longer do. It was not forced.

Two of the tests that take turns on one cluster found that they did not have it to themselves, just after the test of neighbors had dropped its databases. Five more runs did not show it. Making each wait until the cluster was its own did not help, and a dropped database was blamed wrongly. In a later run one test failed in its setup, before it had arranged its cleanup, so its users stayed and the next rightly saw a neighbor. Each test now has a cluster of its own.

That first failure is not explained: a fresh direct client could not select a running router within the 5 s of `answerTimeout`. It may be a fault of ours, and it can recur.

## A router's own wait for a config server

One cutover beside a locked config secondary was refused with the router's bare timeout, "could not get updated shard list from config server", and no way on. Which command set that read off is not shown. The refusal now names the cause at any step of a cutover's readying, if it is the first server error reported. A rollback's readying does so only in its look at the config servers. `TestRoutersOwnWaitForAConfigServerIsNamedOnce` holds the message that was seen; the race was not forced.

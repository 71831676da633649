# Who went without the write block, unasked

**Found by** the developers (models), in what [the write block](the-write-block.md) had left open.

## Problem

One function decided whether the block was used, and another whether the operator was asked to do without it. They made the same looks, with different exceptions.
In each difference a closed MongoDB acknowledged a write, and nobody had accepted that. Now one list of obstacles serves both.

| Gap | Now | Cost |
|---|---|---|
| A later wave | It must accept `shared_database` | One more name in its file |
| Another collection blocked only the cutover, though writes are taken from the start | `start` refuses | |
| A migration that an earlier release began | It is asked before its next cutover | A grant, or one `waive` |
| `fence: gateway` by choice got only a warning, and on shards has no block | It must accept `gateway_fence` | One more name in its file |
| An index build put the block off | The block calls the build off | A sharded rollback loses a build's progress, as on a replica set |
| The empty collection of a table that had left took the block away | It counts once it has a document | While the side is closed, only an administrator can write the first |
| A sharded cutover, or one under `fence: gateway`, lifted the block before its decision | It lifts it in the opening | See below |

## Could a later wave be spared?

| Narrower condition | Why not |
|---|---|
| Ask only if a user can be made | Tidemark's own user can make one, and so can whoever made that user. No router lists a shard's own users. The idle connection and the snapshot session need no new user |
| Use the block, and give the earlier wave's users the bypass | The application is usually the same user in both waves, and the bypass covers every collection. A router with its old rights would let it through. The snapshot session only reads |

## Index builds

We had held that calling off a build on shards could outlast a pause. With a build held at a fail point on one shard, a whole freeze took 93 ms, in one run.
A rollback on two shards during Tidemark's own build went through, and the build began again. A build of a large collection was not timed. If calling one off is slow, that rollback is given up.

## When the block is lifted

| Option | Outcome |
|---|---|
| At the seal, as before | A write after it stays behind if the cutover is given up |
| At the seal, and carry such a write to PostgreSQL | Not built. PostgreSQL could not reopen until MongoDB was blocked again and drained, and a cutover is often given up because MongoDB is silent |
| **After the decision** | Chosen. The opening already lifted it after a rollback that was given up, so this mostly removed code |

The seal still hears from every shard and the config servers last of all, so a cluster that is unwell has the cutover given up. The number of commands in the pause is the same.
The cost is a stall in place of a loss. If a shard loses its primary after the seal, the opening waits 2 s and leaves the block to the keeper, and plain drivers get error 371 until then. The gateway serves.
A primary that freezes within the command used to have the cutover given up, and now keeps the block on a live side until it wakes or is killed.

## What is left

A cause that comes after `start` takes the block away before anybody is asked: other data, a table that leaves with its documents, or a revoked privilege. An upgraded migration that lacks the privileges has none either.
`status` names it within seconds on a standby, and the next cutover is refused. Keeping the block until it is accepted would stop another application's live data at a rollback. Refusing that rollback would hold up the way out of an emergency.

Not tried: a snapshot session that begins on the empty collection of a table that has left, or on no collection.

**Tests.** `TestWritersWhomRolesDoNotStopInALaterWave`, `TestOnlyWhatWeakensTheFenceIsARisk`, `TestIndexBuildPutsNoWriteBlockOff`, `TestNewUserCannotWriteInAShardedCutoverThatIsGivenUp`, `TestEmptyCollectionOfATableThatHasLeftKeepsTheBlock`.

## Why the stricter questions were taken back

v0.6.0 was released without them. Its manual says that a later wave, a file with `fence: gateway` and a rollback are not asked, so each new refusal would have stopped a file that follows that manual, and one would have held up a rollback.
They also made no write safer: they only had the operator name the gap. So the first four rows of the first table are undone, and those gaps are known issues again. The other three hold.

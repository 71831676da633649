# No collection refuses a delete by itself

These bugs are open. **Found by** the testers of clients' records and the developers (models).

**How they show.** Where [the write block](the-write-block.md) cannot be used, a closed MongoDB takes the deletes of anyone whom the roles miss: a new user, one of a shard, one behind a router with old rights, and under `fence: gateway` any driver.
A snapshot session that began on another collection also reads the standby's rows after a cutover.

**Cause.** MongoDB can refuse deletes for a user or for the whole cluster, and not for a collection.

## What was tried, on 8.3.7

| To refuse a delete | Outcome |
|---|---|
| A capped collection, or one made with `encryptedFields` | Takes it |
| A partial index whose filter fails | `$expr` is not allowed there |
| `setQuerySettings` with `reject` | Has no shape for a delete |
| A validator on `$$USER_ROLES`, which could also have shut a standby to all but administrators | Takes it, and refuses `root`'s insert too |

## The copy under a private name

A view refuses every write. So the copy could have a private name while it stands by, and trade places with a view in each switch. But no rename replaces a view, or moves one, so the name is free between two commands.
We made 20 such round trips of one collection, beside one client that wrote every 2 ms:

| | Replica set | Two shards |
|---|---|---|
| Median time to close, and to open | 3 ms, 4 ms | 130 ms, 186 ms |
| Round trips in which an update was acknowledged and matched nothing | 16 of 20 | 20 of 20 |
| Trades that failed, because an insert had made a collection under the name | 4 of 40 | 25 of 40 |
| A snapshot session from before the opening | Is told that the row does not exist | Is refused |

The writers whom the roles miss are just those who would meet that gap. Today their writes go on record, and there their updates and deletes would be lost with no trace. In an opening, an insert would also take the name after the decision.
Trading places outside the pause keeps the gap, and leaves the seconds around a switch as they are now, which is when a driver that follows the route sends its late writes. It was not built.

Renaming a collection away and back ends an old snapshot on shards, with the same gap. On a replica set it does not, and nor does a `collMod` or a new index.

**Tests,** expected to fail: `TestNewUserCannotDeleteInALaterWave`, `TestWritersWhomRolesDoNotStopInALaterWave`, `TestUserOfOneShardCannotWriteToAClosedSide`,
`TestSnapshotSessionFromBeforeALaterWavesCutoverMissesNoWrite`.

## Under `fence: gateway` the block now stands

There the application writes through the gateway, which passes the block, so nothing needs it lifted. It is set at `start` and lifted at `finish`, and no pause has a command for it.
That also makes it usable behind routers, where we had done without: the command cannot be called off, and a pause had no right to end the transactions in its way.

| Choice | Why |
|---|---|
| A migration that an earlier release began still lifts it | Its application may write with plain drivers and tickets, and would have stopped at the upgrade |
| Tickets stay, for a driver that holds the pass or meets no block | The gateway needs them anyway, and such a program needs one grant to go on |
| A live side that has no block gets none before a rollback is readied | It would stop plain drivers at a moment that nobody chose |
| Without the block, `check` asks for the same risks as under roles | `gateway_fence` had covered both the reads and the writes, so a file could not show whether the block was on |

`TestPlainDriverCannotDeleteAfterARollbackUnderTheGatewayAsFence` had a user without the block's privileges. It now has them, runs on both topologies, and failed before. The setup without them is `TestGatewayAsFenceWithoutTheWriteBlockIsARisk`.

## Setting a standing block again stopped payments

When an operator lifted the block on a live sharded cluster, the keeper set it again under the gateway's load. On the second try payments stopped, and had not resumed when the run ended 7 s later.
The command waits for a transaction whose commit across shards queues behind it. An operator's own command hung for 60 s in that way, and for over 70 s beside plain drivers with no Tidemark.
The keeper now kills a shard's wait after 0.3 s under `fence: gateway` too, and the config servers ask again. In six runs the longest gap in payments was 0.4 s. The block was back within 1.3 s in five, and not within 7 s in one.
Without `killop` it is not set while the side is live. `TestStandingBlockThatIsSetAgainHoldsUpNoPayment` failed before.

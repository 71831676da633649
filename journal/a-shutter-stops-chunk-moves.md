# A shut collection's busy chunks cannot move

**Open.** **Found by** the tester of the clients' records (a model). After a rollback from a sharded MongoDB, with about 100 writes a second on 300,000 rows, moves of a chunk failed again and again with `DocumentValidationFailure`.
`removeShard` did not drain, and `status` said nothing. After another cutover the drain ended in seconds. Under `fence: gateway` it needs no switch. No data is lost. v0.3.0 had no shutters, and so did not stall.

**Cause.** The shutter is a validator that refuses every insert and update. The shard that receives a chunk stores the writes made during the move as ordinary upserts
(`_applyMigrateOp` in MongoDB's `migration_destination_manager.cpp`), and replay's bypass does not travel with them.
On MongoDB 8.3.7, a write made just after the clone still got through, and one made after the catch-up failed the move.

**Tried.** A validator that tells the move from a client. It sees only the document. On 8.3.7:

| In a validator | Outcome |
|---|---|
| `$$USER_ROLES`, `$$CLUSTER_TIME` | Taken, and then every write fails with "Builtin variable is not available" |
| `$function`, `$where` | Refused |

**Rejected without a trial,** since each loses writes:

- A mark that replay puts in its documents. A client's `$set` or `$inc` keeps the mark, and would pass.
- `validationLevel: moderate`. It lets through every update of a document that is already invalid, and under a shutter all are.
- Raising the shutter during a move. The balancer may be at work for days.

**Not tried.** Holding replay back from a collection while one of its moves is in its last phase. It needs a watch on every shard, and adds to the lag.

**Way round.** `tidemark pause`. Under six writers, a shard that had not drained in 36 s did so 22 s after the pause.

**Test.** `TestChunkOfAShutCollectionMovesWhileReplayWritesIt`, which is expected to fail. It first makes the same move with the shutter up.

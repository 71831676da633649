# Replay missed a row that MongoDB's log had never given it

**Found by** a tester (a model), once, as "replay did not find a row" of an `every_version` table while chunks moved.

**How it showed.** Transactions of three random writes ran for 40 s on a sharded MongoDB. PostgreSQL noted 40 misses in a table whose shard key was outside `_id`, and one in a table sharded on `_id`.
Single writes caused none, with or without chunk moves. Each miss has [the whole table audited](auditing-the-key-index.md), and one in a rollback's pause gives that attempt up. No row was wrong.

**Cause.** The log said of every event but an insert that its key had a row. On a sharded cluster it does not give each event as it stands:

| The log | The change that found no row |
|---|---|
| Leaves out an insert whose transaction goes on to move or update the document | The move or the update |
| Gives a delete for a write whose document is gone by the end of its transaction | The real delete |
| Gives a real delete before [the late half of a move](a-move-whose-delete-came-late.md) | That half |

**Fix.** The log remembers those keys until it gives them a whole row, and expects no row of them. It keeps the latest 10,000 to 20,000. The same load then caused no miss.

**Test.** `TestDocumentThatMovesWhileAShardCommitsLate/ExpectsOnlyRowsThatTheLogHasGiven`.

**Wrong guess.** Moving chunks were suspected, but such a move logs no event. The tester's own load was not at hand, so its one miss is not shown to be among these.

**Cost.** Each change on the way back looks its key up in two maps, which are empty on a replica set. A reader that restarts forgets the keys, which may cost an audit.

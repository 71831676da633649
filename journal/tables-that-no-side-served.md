# Nothing took a table out of the fence again

**Found by** the tester of schema changes and the tester of the built-in engines (both models).

**How it showed.** No side served a table, even after `finish`:

- one that was renamed out of the migration, which the cutover closed all the same;
- one made after the cutover and filled by a long transaction. It looked empty, was fenced once that committed, and then could not join;
- an earlier wave's collection whose name a new table took. The table was refused, but only after some shards had fenced the collection.

**Cause.** Joining was the only change that the fence knew.

**Fix.** PostgreSQL's state notes the name under which each table was planned. Every second the leader has it release the tables whose names are no longer planned, and a cutover is refused while one is left.
The release holds the fence's row while the leader confirms that its plan is the latest. A released table keeps its row in the state, so one that comes back shows a gap in its log, and is copied.

Releasing whatever has no planned name *now* was considered and dropped. A table that is renamed and renamed back between two looks would have lost the writes in between, and stale rows would have opened under a new name.

A new table whose collection an earlier wave has is refused before anything is fenced.

**Tests.** `TestTableThatHasLeftTheMigrationStaysOpen`, `TestLateTableThatFailsToJoinIsOpenedAgain` and `TestNewTableLeavesAnEarlierWavesCollectionOpen`.

**Cost.** One query a second on the source.

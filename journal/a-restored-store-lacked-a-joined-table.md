# A table that had joined since a backup was left out when its store was taken back in

**Found by** the tester of the core, and for MongoDB that of the operator's tools (models).

**How it showed.** A table joined a migration, and a store was then put back to an earlier backup.

| Restored | After the recopy |
|---|---|
| The closed row store | The table had no fence. Switches exited 0, and 27 of 6,400 acknowledged increments were lost |
| The live document store | The table had no fence and no change log, so a rollback lost its writes |
| The standby document store | The recopy never ended: `collection "late" is not in the migration` |
| A standby MongoDB | The new copy never got ready. After `abort` that collection was open, and the next `start` was refused |

**Cause.** A reset calls `Prepare`, which does nothing on a store that is in the migration, and `RenewLog`. PostgreSQL's `RenewLog` takes in the plan's tables, and the other three did not.

**Fix.** All now do, MongoDB only if its state lacks a table. A live target serves as soon as its loss is accepted, which is before the reset, and a collection with documents can no longer be declared. So `recopy --accept-loss target` declares the tables first.

**Test.** `TestTableThatJoinedSinceABackupIsTakenBackInWithItsStore` has the first three cases, and `TestStandbyFromBeforeATableJoinedTakesThatTableBackIn` the last. Each failed before.

**Cost.** One more command for each shard that is reset.

## When both stores go back

**Found by** the tester of this fix (a model).

**How it showed.** With the source live, both built-in stores went back to before a table joined. `recopy --accept-loss source` failed every time with `collection "late" is not in the migration`, and only `abort` led on.

**Cause.** The table is gone from the source, so the recopy wipes its collection. That comes before the reset, and the restored shard had never heard of it. An empty shard failed in the same way.

**Fix.** The wipe passes over a table that a shard does not have in the migration, since it has no documents of it. Declaring the table first was not chosen: a collection with somebody else's documents would refuse that for good.

**Test.** `TestRecopyGoesOnWhenBothStoresAreFromBeforeATableJoined`, with an old target and an empty one. Both failed before.

**Cost.** On such a shard, one more command for each table that leaves. A recopy that fails late for another reason has still accepted the loss, and must be run again.

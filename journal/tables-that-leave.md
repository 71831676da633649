# A table can leave a running migration

**The problem,** from runs on public schemas (by models). After a cutover, sql-migrate got "permission denied" on its own table of versions, so no deploy worked, and a table could be left out only before `start`.
And a scratch table that came and went after the cutover, such as pg_repack's log, halted the migration and blocked the rollback until it was made again.

**One command, not two.** `leave` already let a late collection stay on the target. It now also takes a planned table out, by adding it to the stored file's `exclude_tables` in the revision that drops it from the plan. The fence's own upkeep then opens it on PostgreSQL.

| Live side | The target's documents | Why |
|---|---|---|
| Source | Removed, after a halt that makes the removal safe to cut off | They are a copy |
| Target | Kept, and the collection becomes the application's | They may be the only copy of a write that is on its way. If the collection stayed on record as Tidemark's, a later `abort` would put it away as a copy |

With the target live, the proof is first brought up to date, and drift refuses it, since PostgreSQL is about to serve those rows.

**Leaving unasked** is only for a table that is gone from a standby source, with no documents. The first draft let any such table go. But a table that was only renamed would then join as a stranger, without its excluded columns, so one that is renamed, has excluded columns or is named by the file still halts.

**Not for the built-in stores,** whose fence covers a whole shard. `leave` refuses there.

**Another table's index build** no longer holds a revision up, by the same step of taking tables out of a revision: those being built wait for one of their own.

**Tests.** `TestTablesLeaveARunningMigration`, `TestLiveTargetFollowsColumnsDuringItsOwnersIndexBuild`.

## What trying `leave` as a user found

| What was seen | Cause | Change |
|---|---|---|
| MongoDB had given out ids 50 to 52, and after `leave` PostgreSQL's next was 2. With id 1 taken, the first insert failed | Only a rollback moved sequences | Lifting one table's fence moves its sequences, in the same transaction |
| Of 175 writes that the gateway acknowledged around a `leave` on a sharded cluster, 10 never reached PostgreSQL. On a replica set none of 148 was missing, by luck | Writes between the proof and the new plan are not replayed. The manual only said to stop writing | `leave` reads 2 s of the target's log, and refuses a table that is written in them |
| With the source live, `leave` wiped a row that PostgreSQL had lost, and the rows of a table that had been made again | It skipped what `recopy` does first | It keeps the same rows, or refuses. Unlike `recopy` it does not read both sides for differences that no sweep has found |
| The first insert after `leave` got `permission denied` | The fence was lifted by a duty, up to 1 s later | The command lifts it, unless a transaction holds the table |
| After `finish`, the collection refused other fields for good, and had post-images | Only a rollback took the validator away | `finish` takes both |

The 2 s are a guard against a mistake, and no fence. A writer that is silent for that long and then goes on still writes to a collection that nothing follows.
Closing the collection would stop that, but an application that has given up the table may want to keep it.

Left as they are: post-images stay on a collection that a rollback gives to the application. An `abort` after an early `leave` puts the empty collection among the kept ones, and `check` then names it.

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

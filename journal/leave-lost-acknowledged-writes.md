# `leave` lost acknowledged writes, and opened tables with orphans

**Found by** the tester who followed the journal's leads, and the orphans by the tester of the operator's tools (models).

**How it showed.** With MongoDB live and no fault, `leave TABLE` exited 0, and 8 of 30 inserts that the gateway had acknowledged never reached PostgreSQL. A driver could go on writing to the collection for good.
`leave` also opened tables whose rows broke a foreign key, which a rollback refuses.

**Cause.** `leave` moved a table from one side to the other without a switch. In place of a fence it watched the log for 2 s, and of a rollback's checks it repeated only some.

**Fix.** It is now an attempt at a rollback: the same clearance, freeze, drain, seal, vetting and close. The decision stores the plan without the tables, in the one write that leaves the target live.
Whichever control node carries that out first renames each collection and puts a refusing view in its place. The watch and the separate checks are gone. A `leave` that is repeated now succeeds.

**Weighed by reading, and not built.**

| Way | Why not |
|---|---|
| A validator that refuses everything | It stops no delete and no read |
| Rename the collection while the side is open | Until the view is there, an insert makes the collection anew and is acknowledged |
| Rename it in the pause, before the decision | A sharded rename cannot be called off, so it could land after an attempt that was given up |

**A wrong guess.** The first test expected an administrator's open transaction to make `leave` give up. The freeze ends it. An index build does stand in a rename's way, so that is looked for before the decision, with the rights and the locks.

**Cost.** All tables' writes pause. On a replica set the opening took 188 ms with two tables leaving, beside 27 ms for the cutover before it. Whatever blocks a rollback blocks `leave`.
The application can no longer use the collection under its name. The renames come after the decision, so one `leave` takes at most 64 tables, or 4 behind routers, and a config server that stalls just then prolongs the pause.

**Tests.** `TestTableLeavesALiveTargetWithEveryAcknowledgedWrite`, `TestTableStaysOnALiveTargetThatCannotGiveItBack`.

**A lead that came to nothing.** A tester (a model) suspected that a gateway's `admit` could race the table's release. From reading, it skips the fence only for a table whose release its snapshot has, and that comes after the drain. No run forced that moment.

# Journal

Each entry is one [design decision](#design-decisions), with the options, their numbers and the choice, or one [bug](#bugs). An entry tells of its own time, and [the manual](../README.md) of today's product.
To see where the speed stands, begin with [the peak once more](the-peak-once-more.md). Some entries were written of commit `19f48e5a`, before [it was merged](merging-the-work-that-was-set-aside.md).

## Design decisions

### The control plane and replay

- [One way to refuse a setup that could go wrong](risks-accepted-by-name.md)
- [A worker's window, and workers kept for replay](a-workers-window.md)
- [A control node never trusts its own disk](control-node-disks.md)
- [The control plane: one leader hands out work, and etcd keeps the record](control-plane.md)
- [Both databases keep a copy of the record](the-databases-keep-the-record.md)
- [One record says who owns each table](one-record-for-each-table.md)
- [Work that is kept in the history](work-that-is-kept.md)
- [The connectors, split by job](connectors-split-by-job.md)
- [A cursor for each lane, not a position in each document](lane-cursors.md)
- [A side's capabilities are found once, when it is opened](capabilities-found-at-open.md)
- [The page is rendered on the server](page-rendered-on-the-server.md)
- [One large transaction: memory by feed, and upserts from the last key down](replay-of-a-large-transaction.md)
- [Stalls are found by lack of progress, not by errors](stalls-are-found-by-progress-not-by-errors.md)
- [The migration's state changes in one pure function](the-state-changes-in-one-pure-function.md)
- [Workers that join, die, or cannot reach the stores](workers-that-fail-or-join.md)
- [One warden, and one decision about fences and history](one-warden-and-one-decision.md)
- [One way to write a loop](one-way-to-write-a-loop.md)
- [The work that was set aside came in as one merge](merging-the-work-that-was-set-aside.md)

### Replay and the copy on the real databases

- [Where the time goes in the main job, on 32 machines](where-the-time-goes.md)
- [The way to a cutover over 900 tables](the-way-to-a-cutover-over-900-tables.md)
- [A peak with large tables](a-peak-with-large-tables.md)
- [Loads that replay never meets](loads-that-replay-never-meets.md)
- [Four changes to replay over many tables, timed one by one](four-changes-to-replay-over-many-tables.md)
- [Few lanes and one shard for a quiet table](placing-many-tables.md)
- [Spacing a lane's batches by their tables](spacing-batches-by-their-tables.md)
- [One update for many rows](grouped-updates.md)
- [Reading replay's writes back later and in bulk](reading-back-in-bulk.md)
- [Replay into MongoDB over 900 tables](replay-over-many-tables.md)
- [The copy of narrow rows is near the limit of MongoDB's transactions](a-copy-at-the-limit-of-transactions.md)
- [Fewer rows in flight, and a lane that waits, keep the copy going under writes](loads-and-replay-in-each-others-way.md)
- [A shard that is behind spills to disk, and the others go on](one-shard-stopped-all-lanes.md)
- [The copy into sharded MongoDB: what a row costs, and what was worth changing](the-copy-into-shards.md)
- [A large table's hashed shard index is built after its copy](the-shard-index-comes-last.md)
- [The copy of wide rows waits for MongoDB, and more loads do not help](wide-rows-wait-for-mongodb.md)
- [Thousands of tables take time in proportion](thousands-of-tables.md)
- [The real pair against the release](the-real-pair-against-the-release.md)
- [PostgreSQL to MongoDB on separate machines](the-real-pair-on-separate-machines.md)
- [The merged build, timed against v0.6.0](the-merge-against-the-release.md)
- [Copying into MongoDB, against dsync](peer-copy-into-mongodb.md)
- [Copying into MongoDB: designs that avoid the cost](peer-copy-other-designs.md)
- [Keeping up with both logs through the whole pipeline](peer-reading-both-logs.md)
- [The pause between PostgreSQL and MongoDB](realdb-the-pause.md)
- [An idle migration lets its logs rest](what-an-idle-migration-costs.md)
- [A slow shard holds only its own rows](a-slow-shard-holds-only-its-own-rows.md)
- [Old rows do not wait for replay's lag](old-rows-wait-for-no-lag.md)
- [Running lanes take up the orders that only settle tables](new-orders-for-running-lanes.md)
- [One move of the bookmark covers several batches](one-move-for-several-batches.md)
- [Noted keys are read beside their lane](reading-notes-beside-the-lane.md)
- [What a replayed write costs MongoDB, and which savings are real](what-a-write-costs-mongodb.md)
- [No cheaper way to make a small sharded collection](no-cheaper-small-collection.md)
- [What a switch over 900 tables waits for](switches-over-900-tables.md)
- [The copy against dsync, and beyond the caches](the-copy-against-its-goals.md)
- [The peak on separate machines](the-peak-on-separate-machines.md)
- [The peak once more, with less waiting](the-peak-once-more.md)
- [The mixed peak](the-mixed-peak.md)
- [The size of a batch follows its time](the-size-of-a-batch.md)
- [A lane that goes on before the majority showed no gain, and is left out](a-lane-goes-on-before-the-majority.md)
- [Staged tables are loaded a few at a time, the quietest first](the-order-of-staged-tables.md)
- [On a starved shard the loads get a turn](loads-get-a-turn.md)
- [A copy owes a silent shard its rows](a-copy-owes-a-silent-shard.md)
- [Replay begins beside a dead shard](replay-begins-beside-a-dead-shard.md)

### The way back

- [A dead target, tried by someone who did not write the way out](a-dead-target-tried-by-a-stranger.md)
- [A rollback rests on the drain, not on the proof](a-rollback-from-a-slow-target.md)
- [A rollback without the target is a halt, and its list lives with the control nodes](a-rollback-without-the-target.md)
- [The target's log is stored on the source before it is replayed](the-spool.md)
- [The way back makes no round trip for each table](the-way-back-over-many-tables-first-design.md)
- [The rollback's flags, tried under faults: no lost write, and one command that gave up](the-way-back-tried-by-a-stranger.md)
- [A refused row's transaction is looked for in the target's log](torn-transactions.md)
- [The way back lost its third before it read anything](where-a-backlog-waits.md)
- [What the merge got wrong in PostgreSQL and in the rollback without a target](the-merged-sql-and-the-way-out.md)
- [The way back reads each shard apart, and stays one stream](mongodb-way-back-by-shard.md)

### The proof

- [A sweep that moves hashes](a-sweep-of-hashes.md)
- [Under the brake, the first sweep reads the source's stored sums](a-sweep-of-stored-sums.md)
- [Finding changed and removed documents on each replica](document-store-scrub.md)
- [Reading back every version](every-version-read-back.md)
- [Foreign writes are recorded from the log, not from the drift](foreign-writes.md)
- [The proof: suspects anywhere, verdicts only in the lane](proof-design.md)
- [Repair scrubs only the keys that it mends](repair-scrubs-only-the-keys-it-mends.md)
- [The scrub: record, mend, then compare](scrub-order-and-pace.md)
- [The sweep: one pass, after the copy](speed-sweep.md)
- [Compared reads leave the verdict to the lanes](compared-reads.md)
- [PostgreSQL and MongoDB hash long values for the sweep](hashes-on-postgresql-and-mongodb.md)
- [The scrub of a busy database keeps its pace](the-scrub-of-a-busy-database.md)
- [A sweep that trailed the copy was built and taken out](the-sweep-trails-the-copy.md)
- [The sweep waited for replay](the-sweep-waited-for-replay.md)
- [A standby sends the sweep digests](a-sweep-of-digests.md)

### The throttle

- [Bulk reads run in an idle-class process beside each storage node](an-idle-reader-beside-each-storage-node.md)
- [A checkpoint costs the node no flush, and workers read its files as they are](checkpoints-without-a-flush.md)
- [A shard grants credit for its loads](credit-from-the-shard.md)
- [The throttle steers a share of the server's time by queues, and has a floor that ends the work](a-share-steered-by-queues.md)
- [What triples PostgreSQL's p99 is the machine, the start and long statements](what-slows-the-primary.md)
- [The throttle: count slow requests, against a baseline that the work cannot raise](throttle-baseline-and-floor.md)
- [The throttle: why a fifth of the traffic gave no speed](throttle-calm-traffic.md)
- [The throttle: compare each tick of work with the lulls around it](throttle-interleaved-lulls.md)
- [The throttle: replay alone slows a busy PostgreSQL, and this is only partly solved](throttle-replay-on-postgres.md)
- [The throttle is a brake, and harm has the burden of proof](a-brake-that-needs-proof.md)
- [A busy PostgreSQL is read in short prepared statements, and replay is what is left](short-statements-on-a-busy-postgres.md)
- [On a shared machine, workers and the standby stand aside](standing-aside.md)
- [What a slow request waits for, and why the brake lets go on one machine](what-a-slow-request-waits-for.md)
- [The slowest writes wait for a disk that has slowed, and three cures showed nothing](what-the-slowest-writes-wait-for.md)
- [Short dips find the harm that noise hides](harm-that-noise-hides.md)
- [A busy built-in source is read as fast as its idle time and its fastest copy allow](what-an-idle-reader-can-send.md)
- [The peak's slow run is the first count of p99, and it is not fixed](the-slow-run-of-the-peak.md)

### The gateway

- [Keys that have no row to lock](keys-that-have-no-row-to-lock.md)
- [Asking PostgreSQL about a row](asking-postgresql-about-a-row.md)
- [A local cluster asks for one token on every port](a-token-on-every-port.md)
- [The Go client's binary form](gateway-binary-form.md)
- [How a gateway finds the live side](gateway-finding-the-live-side.md)
- [A gateway reserves room for rows before it calls a side, and refuses by measured speed](gateway-memory-and-overload.md)
- [The gateway takes the application's role on PostgreSQL, and checks its roles on MongoDB](gateway-rights.md)
- [A second login for the work on rows](a-second-login-for-rows.md)
- [The gateway reads the rights and the write block with each batch](the-gateway-reads-rights-with-each-batch.md)

### The application

- [`check` estimates from rows that it has mapped](an-estimate-from-mapped-rows.md)
- [Counters that reserve from the sequence](numbers-on-the-target.md)
- [Clients over the usual drivers](clients-over-the-drivers.md)
- [Partial indexes are translated only as far as a query can use them](indexes-for-queries.md)
- [A rehearsal measures MongoDB, in a database of its own](a-rehearsal.md)
- [Documents in the shape that their users expect](document-shapes.md)
- [Windmill's schema, through the clients](windmill-through-the-clients.md)

### Rows, documents and schemas

- [A balance went to -95 past `CHECK (bal >= 0)`](the-sources-rules-on-the-target.md)
- [A table can leave a running migration](tables-that-leave.md)
- [`every_version`: a contract that is checked beforehand](every-version-as-a-contract.md)
- [Routine changes to columns are edits, and a live target is only filled in](columns-that-change.md)
- [An exclusion follows a table's columns, and a deleted row's excluded values go with it](excluded-values-follow-the-shape.md)
- [Decimals, and one _id for each key](mapping-decimals-and-keys.md)
- [jsonb as nested BSON, and the codec's speed](mapping-jsonb-and-speed.md)
- [Timestamps: a date, and a companion for the microseconds](mapping-timestamps.md)
- [Truncation, new columns and lost shards are all one thing: copy it again](tables-that-change.md)

### Embedding and claims

- [Embedded tables: a column of rows, read again when it changes](embedding.md)
- [Claims are complete before the cutover, so no writer asks every shard](claims.md)
- [Embedded rows on a live target](embedded-rows-on-a-live-target.md)
- [Embedding and claims, tried by someone who wrote neither](embedding-and-claims-tried-by-a-stranger.md)
- [Families get the rules that flat tables had gained](families-and-the-rules-for-flat-tables.md)

### PostgreSQL

- [A live PostgreSQL serves only in a run that a control node has confirmed](confirmed-runs.md)
- [Gaps in PostgreSQL's fence that are now closed before they open](what-postgres-refuses-before-a-cutover.md)
- [Sequences: count where the numbers are given, and only move forward](numbers-from-the-targets-log.md)
- [The heap audits the index that the copy and the proof both use](auditing-the-key-index.md)
- [Statements leave the planner no quadratic plan](plans-that-were-quadratic.md)
- [A backlog in windows, and slots for parts of the keys](postgres-backlog-in-windows.md)
- [Noticing changes that the log does not show](postgres-changes-without-rows.md)
- [PostgreSQL's planner refuses the reads of a closed table](postgres-closed-to-everyone.md)
- [A standby decodes the log through a temporary slot, while the primary's slot keeps it](postgres-decoding-on-a-standby.md)
- [A fence that PostgreSQL enforces](postgres-fence.md)
- [Foreign keys and sequences on the way back](postgres-foreign-keys-and-sequences.md)
- [A shut TCP window lets one stream carry the peak over a network](postgres-a-shut-window.md)
- [Reading PostgreSQL's log](postgres-reading-the-log.md)
- [Scanning PostgreSQL, and writing back to it](postgres-scans-and-replay.md)
- [A silent PostgreSQL connection is judged by asking the server, not by a deadline](postgres-silence-and-locks.md)
- [A sequence moves past new numbers, into room](sequences-and-far-numbers.md)
- [Sessions that run the application's code have its settings](the-applications-settings.md)
- [What three public schemas showed of check and its advice](three-public-schemas.md)
- [PostgreSQL's grants change before the pause, and commit with the fence](grants-change-before-the-pause-first-design.md)
- [A guard that each session compiled for each table](a-guard-for-each-table.md)
- [The tables that are free are locked first](free-tables-first.md)
- [Our own scans held up the standby's replay](short-statements-on-a-standby.md)
- [Waking the sessions cost a look through all their plans](waking-sessions-cost-their-plans.md)

### MongoDB

- [MongoDB's write block stands behind the roles](the-write-block.md)
- [A pass for the write block, and a login for each wave](a-pass-for-the-write-block.md)
- [An abort leaves a view in the copy's place](a-view-in-an-aborted-copys-place.md)
- [A closed copy keeps its name](a-private-name-for-the-closed-copy.md)
- [`Unauthorized` proves nothing about a write that the driver sent twice](an-error-after-a-lost-reply.md)
- [A table made after the cutover joins only if that loses none of its rows](made-after-the-cutover.md)
- [The seal was slow on a busy machine because its barrier made hundreds of commits](mongodb-a-seal-on-a-busy-machine.md)
- [Reading MongoDB's changes](mongodb-change-stream.md)
- [Fencing MongoDB](mongodb-fence.md)
- [Nobody waits for a frozen process: heartbeats, hedges and eviction](mongodb-frozen-processes.md)
- [A lost transaction's locks are freed by its session's next transaction, and not by a kill](mongodb-locks-behind-a-frozen-shard.md)
- [A switch needs MongoDB's config servers for one step, and cannot do with less](mongodb-one-step-needs-the-config-servers.md)
- [Each MongoDB transaction stays on one shard, and a stamp keeps it fenced](mongodb-one-shard-for-each-transaction.md)
- [The default shard key keeps every rule, and any other has to be accepted](mongodb-shard-keys-that-keep-rules.md)
- [A wrong total that MongoDB gives by itself](mongodb-snapshot-reads.md)
- [MongoDB is closed to every user by a stand-in for each role](mongodb-stand-in-roles.md)
- [MongoDB is swept in one pass where both sides order keys alike](mongodb-sweep-in-one-pass.md)
- [Leaving no transaction open in MongoDB](mongodb-what-an-abort-leaves.md)
- [Doing without post-images on a sharded MongoDB](mongodb-without-post-images.md)
- [On eight shards the limits are the servers and the tool's link, so lanes stay on one worker](mongodb-where-each-limit-is.md)
- [Writing to MongoDB](mongodb-writes.md)
- [Lanes run apart, and meet when a unique value collides](unique-values-on-many-lanes.md)
- [A value in a unique index has one spelling, and a validator keeps it for good](one-spelling-in-a-unique-index.md)
- [A rule is kept exactly, or refused by name](uniqueness-rules.md)
- [A second wave shares the target, and a managed MongoDB is fenced at the gateway](waves-and-the-gateway-as-fence.md)
- [Checks that a validator cannot keep exactly](checks-that-cannot-be-kept-exactly.md)
- [The validator of a wide table](the-validator-of-a-wide-table.md)
- [What is dropped at the end, and what is refused for lack of evidence](dropped-at-the-end-or-refused.md)
- [MongoDB's fence is a type of its own](mongodb-fence-as-a-type.md)

### The built-in engines

- [A shard that goes back in time](a-shard-that-goes-back-in-time.md)
- [An overloaded storage node](an-overloaded-storage-node.md)
- [A damaged file: replace the folder, report the ranges](damaged-files.md)
- [The document store's change log holds effects, stored when a command is applied](document-store-change-log.md)
- [Loading the document store: rows, sorted files or pages](document-store-loading.md)
- [One slow storage node, and one hot key](one-slow-storage-node.md)
- [Failover in about a second, and no election for a slow disk](raft-failover.md)
- [One log on disk: write-ahead log, change log and raft log](raft-log-files-and-snapshots.md)
- [A replica never trusts its own disk](raft-lost-and-old-disks.md)
- [The row store's shape](row-store-shape.md)
- [Which store a mark belongs to](store-identity.md)
- [Transactions across shards use intents with the hot shard deciding, and one order where several shards are hot](transactions-across-shards.md)
- [Transfers commit in one round through the sequencer, and other writes to hot keys go between its groups](transfers-in-one-round.md)

### Speed and scale

- [Figures against earlier builds](figures-against-earlier-builds.md)
- [3.1 billion rows on 1,000 machines](a-thousand-machines.md)
- [The baseline](baseline.md)
- [What a small call costs, and how to make fewer](calls-with-hundreds-of-nodes.md)
- [What bends at hundreds of shards](hundreds-of-shards.md)
- [Many workers on one shard](many-workers-on-one-shard.md)
- [MigrateX and the family](migratex-and-the-family.md)
- [The figures from one machine no longer stand for the product](peer-figures-on-one-machine.md)
- [Handing out scans by the node that has their rows](scans-by-node.md)
- [What stands between the built-in engines and their speed goals](speed-limits.md)
- [The peak, the pause and the backlog](speed-peak-and-replay.md)
- [Reading a key in a store that is larger than its cache](speed-point-reads.md)
- [Switching with hundreds of shards](switching-hundreds-of-shards.md)
- [Towards 1,000 nodes with three replicas and default settings](a-thousand-nodes-by-default.md)
- [Figures of earlier releases](figures-of-earlier-releases.md)
- [What the fixes after v0.5.0 cost](what-the-fixes-after-v0.5.0-cost.md)
- [What the fixes for correctness cost in speed](what-the-fixes-cost.md)
- [Figures from PostgreSQL to MongoDB, up to v0.6.0 and just after](figures-postgresql-to-mongodb.md)
- [Figures of the built-in engines on one machine, up to v0.6.0](figures-of-the-built-in-engines.md)
- [Figures of the built-in engines on 25 to 1,000 machines, up to v0.6.0](figures-on-many-machines.md)
- [Figures of the proof, up to v0.6.0](figures-of-the-proof.md)
- [Figures of the throttle, up to v0.6.0](figures-of-the-throttle.md)

### Tests and first uses

- [One budget of cores admits the tests' rigs](one-budget-of-cores.md)
- [Each rig gets cores of its own](cores-of-its-own.md)
- [A drill got four of its seven cores](a-drill-that-got-four-of-its-seven-cores.md)
- [The PostgreSQL and MongoDB connectors against their servers](connector-review.md)
- [What the fault tests found](fault-tests.md)
- [A first use, from the manual alone](first-use.md)
- [How the load generator knows what a row may hold](ledger-record-of-writes.md)
- [Docs that the tests run](operator-docs-that-run.md)
- [Judging a migration between real databases](realdb-judging-a-migration.md)
- [The simulation](simulation.md)
- [The drill judges PostgreSQL and MongoDB from outside, against a twin](the-drill-on-real-databases.md)
- [After the fixes, faults behind the write block gave no wrong answer, and two more ways to wait](the-promises-after-the-fixes.md)
- [Two waves can be run from the manual, which lacked four steps](two-waves-from-the-manual.md)
- [Under writers that never stop, two waves first went wrong in three ways, and now match their record](two-waves-under-plain-drivers.md)
- [Tests that switch get a quiet machine, and their flakes are hunted on a loud one](tests-that-share-a-machine.md)
- [The promises after the faster copy: no lost write and no wrong answer](the-promises-after-the-faster-copy.md)

## Bugs

Each entry says who found a bug, how it showed, its cause, its fix and its test. Those that are still open are the [known issues](../docs/known-issues.md).

### Control nodes and their disks

- [A record that was put back moved tables to the other side](a-restored-record-moved-tables.md)
- [After a restore of the control nodes, `recopy` never ended](a-record-behind-the-cursors.md)
- [After the control nodes' disks were put back, the application's writes went on record as foreign](foreign-writes-under-an-old-record.md)
- [Control disks from an earlier migration](control-disks-of-an-earlier-migration.md)
- [Control disks from before `finish` and a later wave left a table unreadable](a-record-from-before-a-later-wave.md)
- [Control disks from before `finish` left the live tables unserved](a-record-from-before-the-finish.md)
- [Control disks of former members gave no leader](control-disks-of-former-members.md)
- [Control disks that lacked a change of schema left the live tables unserved](a-record-behind-the-plan.md)
- [Leaders that could not work led on](leaders-that-could-not-work.md)
- [Long commands gave up on healthy control nodes](long-commands-that-gave-up.md)
- [New passwords outdated the backup of the control nodes](new-passwords-outdated-the-control-backup.md)
- [Restored control disks can leave a live table unserved](a-plan-that-cannot-be-made-again.md)
- [Running nodes ignored a control node that was put back](nodes-ignored-a-restored-record.md)
- [Stopping the control nodes in a switch left both sides closed](a-stop-in-a-switch.md)
- [Under restored control disks, `abort` took a retired row store for live](a-retired-row-store-showed-no-fence.md)
- [With restored control disks, abort reopened the stale side](a-record-behind-the-fences.md)
- [Workers opened every control connection](workers-opened-every-control-connection.md)

### Restores and failovers

- [`accept-loss` failed when a rival had shelved the same copy](two-rivals-shelved-one-copy.md)
- [A backup that was made before `ADD COLUMN` leaked an excluded column](a-backup-before-a-new-column-leaked.md)
- [A clone passed for a store that was down](a-clone-passed-for-a-store-that-was-down.md)
- [A closed PostgreSQL that went back in time served beside the live side](a-restored-standby-is-open.md)
- [A closing that was cut off left a transaction open on a restored source](a-closing-left-a-transaction-open.md)
- [A cutover fails a whole backup, and a publication fails updates without a key](two-costs-of-the-fence-and-the-publication.md)
- [A dump printed an aborted migration's collection](dump-of-an-aborted-collection.md)
- [A live MongoDB that is restored to before a rename](a-live-target-from-before-a-rename.md)
- [A MongoDB that is restored into a trial run serves no moved table](a-backup-from-a-trial-run.md)
- [A MongoDB that was restored to an earlier trial run stayed open](a-target-restored-to-an-earlier-trial-run.md)
- [A moved table that a restore brought back unfit stayed open](a-moved-table-restored-unfit.md)
- [A new leader left the closing of a restored source half done](a-new-leader-left-a-closing-half-done.md)
- [A `recopy` right after a restore failed, or led to a false halt](recopy-came-before-the-state.md)
- [A refusal on MongoDB rested on a write that a failover undid](a-refusal-rested-on-a-write-that-was-undone.md)
- [A replica joined with a backup of a history that its group had given up](a-backup-of-a-history-that-was-given-up.md)
- [A replica set that was initiated again skipped unread writes](a-new-oplog-skipped-writes.md)
- [A restore between two waves left both sides open, or neither](a-restore-between-waves.md)
- [A restore from a dump wiped the target's copy](table-made-again-halts.md)
- [A restore just after a `recopy`](a-restore-just-after-a-recopy.md)
- [A restore of both sides hid the live side's loss](both-sides-restored.md)
- [A restore of MongoDB brought back a table that had left](a-restore-brought-back-a-table-that-had-left.md)
- [A restore of the closed source undid the live target's checks](a-restore-undid-checks.md)
- [A restore of the source was followed as a dropped column](a-restore-taken-for-a-dropped-column.md)
- [A restore of users and roles reopened the closed MongoDB](restored-roles-reopen-closed-side.md)
- [A restore to before a finished wave's `start` left the source open](a-restore-to-before-a-finished-wave.md)
- [A restored live MongoDB kept a unique index that had been dropped](a-dropped-rule-came-back.md)
- [A restored live MongoDB never got its indexes back](a-restored-live-target-lacked-its-indexes.md)
- [A restored live MongoDB went unnoticed](a-restored-live-mongodb.md)
- [A restored live PostgreSQL had an earlier wave's tables open](a-restored-live-source-reopened-an-earlier-wave.md)
- [A restored live PostgreSQL went unnoticed](a-restored-live-postgresql.md)
- [A restored MongoDB gave one column's values to another](a-restored-field-was-another-columns.md)
- [A restored MongoDB serves one column's values as another's](a-restore-serves-older-fields.md)
- [A restored MongoDB stayed open in a later wave, and after `abort`](a-restored-standby-in-a-later-wave.md)
- [A restored MongoDB undid a conversion on both sides](a-restored-target-from-before-a-conversion.md)
- [A restored PostgreSQL had a table opened without its writes](a-restored-source-opened-a-table-that-had-left.md)
- [A restored PostgreSQL kept a wave to another target open](a-wave-to-another-target-stayed-open.md)
- [A restored shard kept its old validator](a-restored-shard-kept-its-old-validator.md)
- [A restored shard lost its half of a transfer, and was served](half-a-transfer-after-a-restore.md)
- [A restored shard that had no lane went unnoticed](a-restored-shard-without-a-lane.md)
- [A restored source stayed open while the application wrote to it](a-busy-restored-source-stayed-open.md)
- [A restored source stayed open without its target, or under a new leader](a-restored-source-stayed-open.md)
- [A restored source was open for a moment](a-source-prepared-as-live.md)
- [A restored standby made a healthy source look as if it had lost data](cursors-of-a-history-given-up.md)
- [A restored standby stayed open if the leader died while taking it back in](half-prepared-target.md)
- [A restored standby's old index halted its copy](a-restore-brought-back-an-index.md)
- [A second wave served the first one's tables from an old disk](a-second-wave-forgot-the-first.md)
- [A shard that was restored to before its first roll call went unnoticed](a-shard-from-before-its-first-roll-call.md)
- [A shard that was restored to the making of its roll was not noticed](a-backup-from-the-making-of-a-roll.md)
- [A shard's failover forgot the gateway's locks](a-failover-forgot-the-gateways-locks.md)
- [A source that was restored to before a failover stayed open](a-former-primary-stayed-open.md)
- [A source that was restored to before a `start` stayed open](a-source-from-before-the-start.md)
- [A source that was restored without comments stayed open](a-restore-without-comments-stayed-open.md)
- [A standby row store that is put back to a history that was given up shows false foreign writes](foreign-writes-of-a-history-given-up.md)
- [A standby with an old disk passed for the live side](an-old-standby-passed-for-live.md)
- [A store that was restored into an earlier migration could not be taken back](restored-into-an-earlier-migration.md)
- [A table that had joined since a backup was left out when its store was taken back in](a-restored-store-lacked-a-joined-table.md)
- [A unique value was taken twice across a shard's failover](a-unique-value-was-taken-twice.md)
- [After a dump and restore, a rollback opened nothing](a-rollback-that-opened-nothing.md)
- [After a dump, a rollback granted another column](a-dump-gave-a-grant-to-another-column.md)
- [After a restore, a dropped table's number was another's](a-dropped-tables-number-went-to-another.md)
- [After a restore, a fence that was stored but not yet enforced stayed so](half-moved-fence.md)
- [After `finish --accept-unchecked`, a restored source served beside the target](a-lost-source-came-back-open.md)
- [After `finish`, a dump from before the cutover was served](a-dump-from-before-the-cutover-was-served.md)
- [After `finish`, a restored MongoDB gave one column's values to another](older-fields-of-a-finished-wave.md)
- [After `pg_upgrade`, an orphan no longer blocked the rollback](pg-upgrade-forgot-an-orphan.md)
- [After `recopy`, an emptied row store had each table's rows in another](an-emptied-source-swapped-its-tables.md)
- [An emptied standby row store had no way on](an-emptied-standby-row-store.md)
- [Any server that was not in recovery passed for the primary](two-postgresql-primaries.md)
- [`mongorestore` dropped the old rows that break a `NOT VALID` check](a-restore-dropped-old-rows.md)
- [`recopy` after a restore took rules and widths from the live target](a-restored-table-narrowed-the-target.md)
- [`recopy` of a restored source cleared excluded values, and could stall](a-recopy-took-foreign-deletions-for-real.md)
- [`recopy` suspected a restored table's fields](recopy-suspected-a-restored-tables-fields.md)
- [Restores of a live built-in shard that leave no trace](restores-that-leave-no-trace.md)
- [The copy and the proof trusted a standby of another history](a-standby-of-another-history.md)
- [The gateway refused every write while a config secondary was locked for a backup](the-gateways-locks-waited-for-a-config-backup.md)
- [The gateway remembered a table that a restore had lost](the-gateway-remembered-a-lost-table.md)
- [The lag went on rising after a failover that lost nothing](a-lag-that-outlived-a-failover.md)
- [The log could be decoded on a standby of another history](decoding-on-a-standby-of-another-history.md)
- [The owner's `pg_dump` stopped at `start`](the-owners-backup-stopped.md)
- [The sequence of a restored table gave out used keys](a-restored-tables-sequence.md)
- [The way on after a restore opened an aborted copy](a-restored-wave-opened-an-aborted-copy.md)
- [Two leaves at once emptied a migration](two-leaves-at-once.md)
- [`up` stopped every node after a restore of the row store](up-after-a-restore.md)
- [With an arbiter, a failover undid a driver's writes](an-arbiter-made-the-default-one-member.md)
- [A failover of the closed PostgreSQL halted the way back](a-failover-halted-the-way-back.md)
- [A restore after `finish` undid what had come before it](a-restore-after-finish.md)
- [An older `mongorestore` brings back nothing of a table with claims](an-old-mongorestore-drops-a-table-with-claims.md)
- [A failover undid what had been read ahead of the log](no-read-ahead-of-a-failover.md)
- [The catalog's memo outlived a promotion](the-catalogs-memo-outlived-a-promotion.md)
- [A restore that only a dead shard knows of](a-restore-that-only-a-dead-shard-knows-of.md)

### The row store and the document store

- [A clock that had been ahead left a shard refusing transfers](a-clock-that-was-ahead.md)
- [A cutover passed over rows that a dead node had lost](a-cutover-passed-over-lost-rows.md)
- [A damaged file made a node refuse later tables](a-damaged-file-refused-later-tables.md)
- [A damaged replica stayed dead beside sound peers](a-damaged-replica-stayed-dead.md)
- [A damaged row was copied, and served after the cutover](a-damaged-row-was-copied.md)
- [A document shard held any number of waiting reads](reads-that-wait-at-a-document-shard.md)
- [A document that vanished from every replica read as absent](a-document-that-vanished-everywhere.md)
- [A gateway on an old plan wrote documents to the built-in store that nobody could read](a-gateway-on-an-old-plan-and-the-built-in-store.md)
- [A leader refused a write that its peers applied](a-refusal-that-the-peers-did-not-share.md)
- [A majority acknowledged writes from memory](a-majority-from-memory.md)
- [A mend under transfers left a replica wrong for good](a-mend-under-transfers.md)
- [A node that did not answer was taken to have lost nothing](a-silent-node-passed-for-whole.md)
- [A replica that had lost a document stayed wrong in other collections](what-followed-from-a-lost-document.md)
- [A replica that was refilled from a damaged leader confirmed the damage](a-refill-from-a-damaged-leader.md)
- [A rollback went to a row store that the gateways refused](a-rollback-to-a-store-that-was-not-served.md)
- [A row store that lacked a table had no way on under another halt](no-way-on-for-a-source-without-a-table.md)
- [A storage node that had lost its only disk blocked the rollback for good](a-standby-storage-node-could-not-be-refilled.md)
- [A storage node's rows could be read by every user](rows-that-all-could-read.md)
- [A trial into another store forgot a lost shard](a-trial-forgot-a-lost-shard.md)
- [An intact document shard was declared lost after a restart](a-read-marked-with-the-old-epoch.md)
- [An update hid silent damage in the row store](an-update-hid-damage-in-the-row-store.md)
- [Damage in a lone replica's last write passed for a torn write](damage-in-the-last-write.md)
- [The gateway kept three rules on MongoDB, and not on the document store](what-the-gateway-did-only-on-mongodb.md)
- [The row store served a damaged row](a-read-served-a-damaged-row.md)
- [The row store's deposed primary reported lost data](a-deposed-primary-reported-lost-data.md)
- [The runbook gave one disk to every replica](one-disk-for-every-replica.md)

### Waves, `leave`, `abort` and `finish`

- [A collection that was left behind was closed, and then wiped](a-collection-outlived-its-table.md)
- [A finished wave to another target hid the first target's waves](a-wave-elsewhere-hid-the-earlier-ones.md)
- [A gateway that missed a wave answered `forbidden`](a-gateway-that-missed-a-wave.md)
- [A gateway that missed an `abort` served nothing](a-gateway-that-missed-an-abort.md)
- [A gateway write's trigger changed a finished wave's closed table](a-gateways-trigger-passed-the-fence.md)
- [A gateway's write passed the freeze through a table that had left](a-left-tables-trigger-passed-the-freeze.md)
- [A late `abort` took the validator from the next migration's live collection](a-late-abort-lowered-the-next-validator.md)
- [A late `finish` took the next wave's stand-ins](a-late-finish-dropped-a-stand-in.md)
- [A later wave left a dead gateway's locks](a-later-wave-left-a-dead-gateways-locks.md)
- [A later wave took over an earlier one's empty collection](an-empty-collection-was-taken-over.md)
- [A leader that was paused in `abort` stopped the gateway for 10 s](a-paused-abort-held-the-schema.md)
- [A leader that woke after `finish` dropped a live unique index](a-late-build-dropped-a-live-rule.md)
- [A `leave` waited for a dead target](a-leave-waited-for-a-dead-target.md)
- [A misfit beside a table that had left was never answered](a-misfit-beside-a-left-table-looped.md)
- [A new migration was blocked by the last one's count of drift](drift-outlived-its-migration.md)
- [A report that began in a `leave`'s pause stopped every write](a-report-held-up-a-leave.md)
- [A second database's table took the place of a moved one](a-later-table-took-an-earlier-ones-name.md)
- [A second wave with a respelled URL took the first one off the gateway](a-wave-known-by-its-url.md)
- [A second wave's users decided who could use the first wave's tables](each-waves-users.md)
- [A shutter that came after `finish` stayed down](a-shutter-that-came-after-the-end.md)
- [A side that was lost in a switch kept the migration from ending](a-side-that-was-lost-in-a-switch.md)
- [A source under another name split transactions](a-source-under-another-name.md)
- [A table that had left was read by old snapshots, or served by neither side](what-a-released-table-kept-and-lacked.md)
- [A table that left was served from another migration's target](a-table-that-left-was-served-from-elsewhere.md)
- [After a `finish` beside an aborted copy, new users could use that copy](later-users-after-a-finish.md)
- [After `abort`, MongoDB's users could not use a new collection](new-collections-after-an-abort.md)
- [After `abort`, the copy was open to MongoDB's later users](later-users-after-an-abort.md)
- [After `finish`, a closing failed in silence, and another closed too much](a-closing-that-failed-in-silence.md)
- [After `finish`, a gateway write erased a generated value](finish-erased-generated-values.md)
- [After `finish`, a key could be stored twice](a-key-in-another-spelling-after-finish.md)
- [An abort dropped the last copy of a row](abort-dropped-a-last-copy.md)
- [An abort forgot rights that it could not give back](an-abort-forgot-withheld-rights.md)
- [An aborted copy became the content of a new table](an-aborted-copy-joined-a-live-side.md)
- [An aborted copy opened with another table's cutover](aborted-copy-opens-with-next-wave.md)
- [An aborted copy's plain index halted the next migration](an-aborted-copys-index-was-in-the-way.md)
- [An earlier wave's lost rows could not be accepted](an-earlier-waves-loss-could-not-be-accepted.md)
- [An old snapshot on a standby read a table that had left](a-standbys-snapshot-read-a-table-that-left.md)
- [Between waves the route named the wrong side](the-route-between-waves.md)
- [`down` in a `leave` left its table closed on both sides](down-in-a-leave-closed-its-table.md)
- [`finish` closed a table that had left](finish-closed-a-table-that-had-left.md)
- [`finish` left a live MongoDB closed](finish-before-the-opening-had-lasted.md)
- [`finish` took a timeout for a pass](finish-took-a-timeout-for-a-pass.md)
- [Large objects were left behind](large-objects-left-behind.md)
- [`leave` lost acknowledged writes, and opened tables with orphans](leave-lost-acknowledged-writes.md)
- [`leave` opened a renamed table without its writes](leave-opened-a-renamed-table.md)
- [`leave` wiped a last copy, and took the table from the gateway](what-leave-left-undone.md)
- [`start` forgot earlier waves](start-and-the-waves-before-it.md)
- [`start` wiped a collection that was made in an aborted copy's place](a-collection-in-an-aborted-copys-place.md)
- [The end of a migration lost a deadlock to a late Prepare](the-end-deadlocked-with-late-work.md)
- [The gateway wrote to an aborted copy](a-wave-that-was-undone.md)
- [The Go client and the example watched the latest wave's route](the-client-watched-the-latest-wave.md)
- [The next `start` took an aborted migration's tables off the gateway](aborted-tables-leave-the-gateway.md)
- [The next wave's `start` stopped the gateway for a finished wave](the-next-start-stopped-a-finished-wave.md)
- [The route did not know what had been left after the cutover](the-route-missed-what-was-left-late.md)
- [The route of a table that had left named the wrong side](routes-of-tables-that-had-left.md)
- [The ticket check let a driver into an aborted copy](a-ticket-for-an-aborted-copy.md)
- [The view of a table that had left blocked every cutover](a-left-tables-view-blocked-every-cutover.md)
- [Tidemark's own empty collection blocked the next migration's cutover](an-empty-collection-blocked-the-next-cutover.md)
- [What an ended migration left in the way](what-an-ended-migration-left-in-the-way.md)

### `recopy`, `repair` and last copies

- [A copy that nobody asked for erased the last copy of a row](an-unasked-copy-erased-a-last-copy.md)
- [A document of the greatest depth could not be set aside](a-deep-document-could-not-be-set-aside.md)
- [A loss that was accepted just after a `recopy` was not honoured](a-loss-accepted-during-a-reset.md)
- [A plain `recopy` accepted a loss outside the migration](recopy-accepted-a-loss-outside-the-migration.md)
- [A recopy deleted the last copy of rows that were lost meanwhile](a-recopy-deleted-rows-lost-meanwhile.md)
- [A recopy that lost to a cutover took the validator away](a-validator-lowered-late.md)
- [A recopy wedged the way back where unique values had changed hands](repairs-that-lock-each-other-out.md)
- [A source that was reopened by hand stayed open, and `recopy` was advised](a-source-that-was-reopened-by-hand.md)
- [A table that was dropped just after a `recopy` stopped all replay](a-table-dropped-just-after-a-recopy.md)
- [Accepting one table's lost rows accepted another's](accepting-one-loss-accepted-another.md)
- [After a cutover, `recopy` could change what the documents mean](recopy-keeps-the-meaning.md)
- [After recopy, a dropped column's unique index refused every second insert](recopy-kept-a-dropped-columns-index.md)
- [An interrupted `accept-loss` locked the application out](interrupted-accept-loss.md)
- [Each new partition restarted the comparison before a `recopy`](new-partitions-restarted-a-recopy.md)
- [One row under an old key hid every kept row](kept-rows-under-another-key.md)
- [Purged rows were kept as if they had been lost](purged-rows-were-kept-as-lost.md)
- [`recopy` deleted the only copy of excluded values](recopy-deleted-excluded-values.md)
- [`recopy` failed for good on a source from before `start` whose tables had changed](recopy-of-a-source-with-no-state.md)
- [`recopy` overwrote rows that the live side had lost unnoticed](a-recopy-over-damage-nobody-had-found.md)
- [`recopy` undid a conversion that kept the column's type](recopy-undid-a-conversion.md)
- [`repair` kept only the key of a document that fits no row](repair-kept-only-a-key.md)
- [`repair` makes no headway once one page of keys fills the store of kept rows](the-kept-rows-fill-their-store.md)
- [`repair` passed over a node that was down](repair-passed-over-a-node-that-was-down.md)
- [`set-aside` refused a key with an escape](set-aside-refused-an-escaped-key.md)
- [Sweeps that repaired unasked](sweeps-that-repaired-unasked.md)
- [The largest documents could not be set aside](setting-aside-the-largest-document.md)
- [The way on destroyed the last copy](the-way-on-destroyed-the-last-copy.md)
- [An unfinished copy was dropped without being compared](an-unfinished-copy-was-dropped-uncompared.md)

### Sequences

- [A halted table's keys were given again, and a default was missed](halted-keys-and-a-cast-default.md)
- [A rollback could move back a sequence that a live table shares](a-shared-sequence-was-moved-back.md)
- [A rollback took a cycling sequence round again](a-cycling-sequence-went-round-again.md)
- [A sequence behind a function or a trigger gave out used numbers](sequences-behind-functions.md)
- [A sequence gave used numbers after a widening, or beside a date](a-sequence-kept-an-old-limit-or-a-day.md)
- [A serial that became an identity gave out used ids after a rollback](a-sequence-that-takes-over.md)
- [A skipped deletion moved a sequence, and locked tables stopped the way back](a-skipped-deletion-moved-a-sequence.md)
- [A table's description went stale over identities, sequences and defaults](a-description-that-went-stale.md)
- [A `finish` without the source gave again what `nextval` had given](a-counter-that-finish-guessed.md)
- [A sequence that was held at `finish` repeated a number, or stopped all](a-held-sequence-at-finish.md)
- [A later wave's cutover put a finished wave's counter back](a-later-wave-put-a-counter-back.md)
- [A rollback gave a removed child's number again](a-removed-childs-number.md)
- [Skipped and spare numbers outgrew their column](numbers-outgrew-their-column.md)
- [`finish` closed sequences that SQL still needed](who-owns-a-sequence.md)

### Excluded columns and `every_version`

- [A dry run's validator cost a table its versions](a-dry-runs-validator-refused-replay.md)
- [A generated column cost a short-lived row all its versions](every-version-and-generated-columns.md)
- [A key change beside a large value loses versions](every-version-across-a-key-change.md)
- [A new row could get a deleted row's excluded value](refused-row-inherits-excluded.md)
- [A new row got a deleted row's excluded value while replay was far behind](a-new-row-past-the-snapshot-window.md)
- [A trigger for `every_version` made the application's payments deadlock](every-version-deadlocked-payments.md)
- [A unique index that came after `start` cost versions](a-late-unique-index-cost-versions.md)
- [An excluded column leaked, or was erased, after a rename](exclusions-follow-identity.md)
- [An unrelated table lost a column to another's exclusion](a-table-taken-for-a-copy.md)
- [`every_version` lost versions just after a unique index was dropped](every-version-and-a-dropped-unique-index.md)
- [`every_version` lost versions when a unique value changed hands](every-version-and-unique-values.md)
- [Excluded values after a lost log need the operator's choice](excluded-values-after-a-lost-log.md)
- [Replay erased an excluded column whose name another had taken](replay-erased-a-renamed-column.md)
- [The gateway joined two clients' transactions, and a new row got a deleted row's excluded value](a-group-joined-a-delete-and-an-insert.md)
- [The way back from shards lost versions after a pause](the-way-back-lost-versions-after-a-pause.md)

### Credentials and leaks

- [A leaked certificate stayed good, and the authority could sign for any site](leaked-certificates-stayed-good.md)
- [A member of `pg_write_all_data` could write Tidemark's state](write-all-data-wrote-the-state.md)
- [A new database password left a migration with no way on](new-database-passwords.md)
- [A node with neither a token nor credentials served every local user](a-node-with-no-token.md)
- [A password's tail was shown](a-passwords-tail-was-shown.md)
- [A `put` showed a stored value to a user who may not read](a-put-showed-a-stored-value.md)
- [A reader that had lost its tables still saw their keys](a-former-reader-kept-the-keys.md)
- [A refused value was logged, and halted replay](a-refused-value-was-logged.md)
- [A table owner's function ran with Tidemark's rights](an-owners-function-ran-as-tidemark.md)
- [A user's overload on the search path ran with Tidemark's rights](overloads-on-the-search-path.md)
- [An edited record gave a MongoDB user any role](an-edited-record-gave-any-role.md)
- [An orphan's key was written to the log](an-orphans-key-in-the-log.md)
- [Default privileges opened Tidemark's own tables](default-privileges-opened-the-state.md)
- [New credentials left a cluster unusable](new-credentials.md)
- [New passwords waited for the switch that needed them](passwords-waited-for-a-switch.md)
- [The history kept a foreign write's key](the-history-kept-a-foreign-writes-key.md)
- [The page gave the token to whoever had a dead node's port](the-page-gave-away-the-token.md)
- [Three leaks on MongoDB that stay open](rights-that-mongodb-cannot-withhold.md)

### The gateway and the route

- [A call right after a restart of PostgreSQL failed on a connection that had ended](connections-that-a-restart-ended.md)
- [A call that ran out of room kept its locks](a-dropped-call-kept-its-locks.md)
- [A callback that tried again overflowed the stack](a-callback-that-overflowed-the-stack.md)
- [A commit whose wait for the standby was cancelled was acknowledged](a-cancelled-wait-was-acknowledged.md)
- [A delete that did nothing was acknowledged](a-skipped-delete-was-acknowledged.md)
- [A delete that waited for a rewrite was acknowledged and never made](a-delete-beside-a-rewrite-was-dropped.md)
- [A freeze ended the gateway's commits](a-freeze-ended-the-gateways-commits.md)
- [A gateway that could not read MongoDB's users honoured revoked rights](revoked-rights-were-honoured.md)
- [A gateway that had missed a switch refused sound transactions for good](a-late-gateway-refused-by-its-belief.md)
- [A gateway that was cut off gave the old route](a-cut-off-gateway-gave-the-old-route.md)
- [A gateway transaction that wrote saw half of a driver's payment on PostgreSQL](a-writing-transaction-saw-half-a-payment.md)
- [A gateway write changed fields that it did not name](a-write-changed-what-it-did-not-name.md)
- [A gateway's delete overtook an insert of its unique value](a-delete-that-overtook-an-insert.md)
- [A gateway's write of one row spanned two shards](a-gateway-write-spans-two-shards.md)
- [A gateway's write that changed nothing took no lock](a-write-that-changes-nothing.md)
- [A halted table refused the payments that needed a question](a-halted-table-refused-payments.md)
- [A key that the gateway had just written could not be found](keys-in-their-columns-form.md)
- [A payment that was applied and sent again heard that it was declined](a-resend-with-its-id-last.md)
- [A payment that was applied, and sent again, was told that it was not](a-resent-payment-was-not-told-exists.md)
- [A payment with a soft delete was `invalid` when it was sent again](a-resent-soft-delete-was-invalid.md)
- [A put beside a new partition was refused for good](a-put-beside-a-new-partition.md)
- [A put erased a generated value](a-put-erased-a-generated-value.md)
- [A put respelled a key on one side only](a-put-respelled-a-key.md)
- [A read spanned a rollback](a-read-across-a-rollback.md)
- [A reading user's isolation starves the gateway](a-readers-isolation-starves-the-gateway.md)
- [A rehearsal left the gateway unbound](a-rehearsal-left-the-gateway-unbound.md)
- [A resent payment was told `exists` for a commit that no standby had](exists-for-a-payment-that-no-standby-had.md)
- [A rollback shut a collection ahead of the roles, and the example gave up](a-collection-was-shut-ahead-of-the-roles.md)
- [A time zone that clients set was not seen](a-clients-time-zone-cannot-be-seen.md)
- [After a reshard, the gateway could not change the new key in several rows](the-gateway-after-a-reshard.md)
- [An add overflowed a column that had just been widened](an-add-overflowed-a-widened-column.md)
- [An error after the commit ran a payment again](an-error-after-the-commit.md)
- [An index build put the write block off](an-index-build-put-the-block-off.md)
- [An insert whose rival had gone was told that a trigger dropped it](an-insert-whose-rival-had-gone.md)
- [Beside a frozen secondary, a frozen gateway kept its locks](frozen-secondary-keeps-locks.md)
- [Clients that read slowly stalled a gateway's other clients](slow-readers-stalled-a-gateway.md)
- [Closing a client took 10 s, and refused a cutover](a-disconnect-that-waited-for-a-heartbeat-first-design.md)
- [Closing a client took 10 s, and refused a cutover](a-disconnect-that-waited-for-a-heartbeat.md)
- [`fence: gateway` took over a fence that it could not lift](another-kind-of-fence.md)
- [Half of a resent payment was applied again](half-of-a-resent-payment.md)
- [Just after a column was widened, the gateway rounded by its old width](the-gateway-rounded-by-an-old-width.md)
- [Old locks slowed every write of the gateway](old-locks-slowed-every-write.md)
- [On MongoDB a later op named a transaction's error](a-later-op-named-the-error.md)
- [One held row stops a gateway's other writes](one-held-row-stops-a-gateway.md)
- [One refusal shut a gateway](one-refusal-shut-a-gateway.md)
- [One request got another answer from each side](one-request-got-two-answers.md)
- [Only PostgreSQL keeps the gateway from changing an identity](an-identity-that-only-postgresql-keeps.md)
- [Payments that read one common row starved each other](payments-starved-over-a-shared-read.md)
- [`SET NOT NULL` put right versions on record as wrong](not-null-gave-false-wrong-versions.md)
- [The example acknowledged a resent transfer that the standby lacked](the-example-acknowledged-a-resend-too-soon.md)
- [The gateway erased fields that its plan did not know](a-gateway-on-an-old-plan.md)
- [The gateway fired triggers as Tidemark's user](the-gateway-fired-triggers-as-tidemark.md)
- [The gateway found no row while PostgreSQL rewrote its table](a-read-that-waited-for-a-rewrite.md)
- [The gateway gave untrue refusals on PostgreSQL](untrue-refusals-on-postgres.md)
- [The gateway judged a replaced table by its predecessor](the-gateway-knew-a-replaced-table-by-its-old-oid.md)
- [The gateway kept the replica role of its user](the-gateway-kept-the-replica-role.md)
- [The gateway ran a serializable database's triggers at READ COMMITTED](the-gateway-lowered-the-isolation.md)
- [The gateway refused a live table whose definition had changed](tables-that-the-plan-does-not-follow.md)
- [The gateway refused ranges that a live PostgreSQL takes](ranges-that-postgresql-rewords.md)
- [The gateway refuses a number for a column that was just widened](a-number-for-a-column-just-widened.md)
- [The gateway said `forbidden` on a table that opened late](forbidden-on-a-table-that-opened-late.md)
- [The gateway saw past a policy, and chose its user badly](the-gateway-saw-past-a-policy.md)
- [The gateway still saw past three kinds of policy](a-policy-saw-the-login-through-a-helper.md)
- [The gateway wrote where the application was read-only](the-gateway-wrote-to-a-read-only-database.md)
- [The gateway's commits were less durable than the application's](the-gateways-commits-were-less-durable.md)
- [The gateway's transactions on MongoDB allowed write skew](gateway-write-skew-on-mongodb.md)
- [The route named the wrong side for some tables](a-route-for-the-wrong-table.md)
- [Two updates grew a row past the limit](updates-past-the-row-limit.md)
- [Under `fence: gateway` no rights bound the gateway](no-rights-bound-the-gateway-as-fence.md)
- [A claim beside a generated column never committed](a-claim-beside-a-generated-column.md)
- [After `finish`, a lookup by a unique index gave another customer's row](a-lookup-gave-anothers-row.md)
- [A write that was never applied was answered `exists`](a-refused-write-was-told-exists.md)
- [A resent payment heard that it was declined, where its id could not be read](a-resend-that-could-not-read-its-id.md)
- [The children of an unreadable document read as absent](children-of-an-unreadable-parent.md)
- [Hot keys choked the gateway on MongoDB](hot-keys-choked-the-gateway.md)
- [Many updates of one parent's rows never committed](many-embedded-updates-never-committed.md)
- [Many versions of one document crashed a shard](many-versions-crashed-a-shard.md)

### The clients

- [A client's next transaction failed after `leave`](a-client-failed-after-a-leave.md)
- [A client stored 1970 for `DEFAULT 'infinity'`](a-client-filled-in-another-constant.md)
- [A client filled in `timestamp DEFAULT now()` in UTC](a-client-filled-in-now-in-another-zone.md)
- [A client's update left a generated column stale](a-client-left-a-generated-column-stale.md)
- [Node.js and Python left rows locked when a router died](a-client-left-locks-behind-a-dead-router.md)
- [A payment committed without its credit, since a client read an old snapshot](a-client-read-an-old-snapshot.md)
- [A client committed to a target that was left, and a reader read a closed source, without end](a-clients-route-never-expired.md)
- [A client's update missed a row whose key was spelled in another way](a-clients-update-missed-a-respelled-key.md)
- [A duplicate was another error on each side](a-duplicate-was-another-error-on-each-side.md)
- [A client turned a forbidden null into the column's default](a-forbidden-null-became-the-default.md)
- [A commit that PostgreSQL had refused was reported as unknown](a-refused-commit-had-an-unknown-outcome.md)
- [A repeat with `once` debited the account again](a-repeat-committed-its-triggers.md)
- [Work of over 10 s never committed](long-work-never-committed.md)
- [Two writes at once failed on MongoDB, or took one claim twice](parallel-writes-took-a-claim-twice.md)
- [The clients took other values on each side](the-clients-took-other-values-on-each-side.md)
- [The Go client stored 1999 cents as 20](the-go-client-stored-what-an-amount-prints.md)
- [The models ignored the running plan](the-models-ignored-the-plan.md)
- [The Node.js client committed a part of a transaction that had failed](the-node-client-committed-part-of-a-failed-transaction.md)
- [A call of the Node.js client hung on a frozen shard](the-node-client-hung-on-a-frozen-shard.md)
- [The Node.js client took a claimed value twice](the-node-client-took-a-claim-twice.md)
- [The Node.js client read an old snapshot, since its driver keeps a time to one connection](the-node-driver-keeps-a-time-to-its-connection.md)

### The way out of a dead target

- [A deploy in an outage kept the stranded writes from being listed](a-deploy-hid-the-stranded-writes.md)
- [A new table tore payments in silence, or closed the way out of a dead target](a-new-table-and-the-way-out.md)
- [The only advice after a loss on the target emptied the sound source](advice-that-emptied-the-sound-side.md)
- [`stranded --apply` deleted rows by a cascade](stranded-apply-cascaded.md)
- [`stranded --apply` wrote old units over a converted column](stranded-apply-wrote-old-units.md)

### Fences and switches

- [A check on each closed table stalled every commit, and outlived a rollback](a-check-on-each-closed-table.md)
- [A command that met a revision of the plan failed with "closed pool"](commands-beside-a-revision.md)
- [A config secondary that was behind opened a closed side](a-config-secondary-that-was-behind.md)
- [A dropped login's open write passed the freeze](a-dropped-login-passes-the-freeze.md)
- [A frozen config secondary blocked a cutover, which blamed open transactions](a-config-secondary-blocked-a-second-cutover.md)
- [A grant in another schema blocked the rollback](a-grant-elsewhere-blocked-the-rollback.md)
- [A large command of a former writer outlived the freeze](a-large-command-outlived-the-freeze.md)
- [A login trigger locked everyone out](a-login-trigger-locked-everyone-out.md)
- [A MongoDB role that was made again went to its former holders](a-remade-role-went-to-its-former-holders.md)
- [A partition that was made on the closed side could be dropped unseen](a-guarded-partition-was-not-noted.md)
- [A pooler's open transaction went on reading a closed table](a-poolers-transaction-read-on.md)
- [A reader's loan piled up, and stalled the rollback](a-readers-loan-piled-up.md)
- [A refused command passed for a change of the write block](a-refusal-passed-for-the-block.md)
- [A report kept a live collection shut](a-report-kept-a-shutter-down.md)
- [A rollback gave back rights that had been revoked, or had passed to a new owner](a-rollback-gave-back-revoked-rights.md)
- [A rollback that was given up left a lock behind](a-given-up-rollback-left-a-lock.md)
- [A rollback was decided, and PostgreSQL did not open](an-opening-that-waited-or-failed.md)
- [A rollback went ahead over writes that its freeze had missed](a-write-past-a-rollbacks-freeze.md)
- [A router that had lost its shards stayed in use](a-router-without-shards-stayed-in-use.md)
- [A router that missed the opening refused the application](a-router-missed-the-opening.md)
- [A router that was down for good blocked every rollback](a-dead-router-blocked-every-rollback.md)
- [A secondary that was behind served a closed side](a-secondary-served-a-closed-side.md)
- [A shut collection's busy chunks cannot move](a-shutter-stops-chunk-moves.md)
- [A `start` that failed left MongoDB's users fenced](a-start-that-fails.md)
- [A subscription wrote to a frozen or closed PostgreSQL](a-subscription-enabled-late.md)
- [A sweep across a switch compared only keys](a-sweep-across-a-switch.md)
- [A switch passed a commit that was late on another shard](commit-late-on-another-shard.md)
- [A table that was attached as a partition lost its fence](an-attached-table-lost-its-fence.md)
- [A table that was made again after a cutover had no fence](a-replaced-table-had-no-fence.md)
- [A table whose trigger used a closed table took no writes](a-trigger-reached-a-closed-table.md)
- [A transaction that began on the closed PostgreSQL read it after the rollback](a-snapshot-from-before-the-opening.md)
- [A transaction that began on the standby read MongoDB after it opened](mongodb-snapshot-from-before-the-seal.md)
- [A user who had lost the right to write committed after a rollback](former-writer-commits-after-rollback.md)
- [A view was closed for quoting a table's name](a-view-that-quoted-a-name.md)
- [A write block that outlasted its rollback](a-block-outlasted-its-rollback.md)
- [An edited record kept a user's rights through a rollback](an-edited-attempt-outlived-a-rollback.md)
- [An empty collection lifted the write block](an-empty-collection-lifted-the-write-block.md)
- [An open `GRANT` held up a rollback](an-open-grant-held-up-a-rollback.md)
- [An open transaction on a hot standby went on reading the closed tables](an-open-transaction-on-a-standby.md)
- [An opening waited on silent connections to the routers](silent-connections-to-the-routers.md)
- [An owner inserted into a closed table past a disabled trigger](an-insert-past-a-disabled-trigger.md)
- [Many grants made every cutover run out of time](grants-change-before-the-pause.md)
- [No collection refuses a delete by itself](no-collection-refuses-a-delete.md)
- [Nothing took a table out of the fence again](tables-that-no-side-served.md)
- [One dead secondary made a rollback impossible](dead-secondary-blocks-rollback.md)
- [Opening MongoDB was a long chain of calls](an-opening-was-a-long-chain.md)
- [Readers got tables that they never had, and kept them](readers-got-and-kept-too-much.md)
- [Revoking a MongoDB user's own role did nothing](a-revoked-role-stayed.md)
- [Sessions that Tidemark cannot end read stale rows](sessions-that-tidemark-cannot-end.md)
- [Telling the routers of an opening had a data race](a-race-in-telling-the-routers.md)
- [The fence kept a partitioned table from being attached](the-fence-kept-a-table-from-being-attached.md)
- [The fence refuses the retry of a write that was applied](the-fence-refuses-a-retry.md)
- [The fence stayed shut long after an election](reopening-after-an-election.md)
- [The manual's check of the fence let a stale read through](read-check-passes-after-rollback.md)
- [The openings of one rollback ended one another](openings-ended-one-another.md)
- [The owner could not add or widen a foreign key of a closed table](the-owner-could-not-add-a-foreign-key.md)
- [The script that lifts MongoDB's fence went by an old record](lifting-by-an-old-record.md)
- [The write block waited for a frozen primary](the-block-waited-for-a-frozen-primary.md)
- [The write block went before a sharded cutover was decided](the-block-went-before-the-decision.md)
- [Three things that the manual had as limits are open bugs](three-limits-that-are-bugs.md)
- [What `check` missed about arbiters and Atlas](arbiters-and-atlas-in-check.md)
- [Who went without the write block, unasked](who-went-without-the-write-block.md)
- [Without a superuser, DDL opened a closed table](event-triggers-without-a-superuser.md)
- [Writers whom MongoDB's roles do not stop](writers-whom-roles-do-not-stop.md)

### Drift and damage

- [A clock that stepped back stopped the search for silent damage](a-clock-that-stepped-back.md)
- [A dismissal covered later drift](a-dismissal-covered-later-drift.md)
- [A key's new collation made the copy and the sweep skip rows](a-new-collation-skipped-rows.md)
- [A late read noted damage that had been accepted](a-late-read-noted-accepted-damage.md)
- [A policy was given up under a foreign key's name](a-policy-under-a-foreign-keys-name.md)
- [A restart reported wrong versions that replay never wrote](wrong-versions-from-a-second-reading.md)
- [A row that was destroyed under the audit halted a sound table](a-row-destroyed-under-the-audit-halted-a-sound-table.md)
- [After a feed restarted, a refused row counted as a wrong version](a-refused-row-after-a-restart.md)
- [An audit of over 30 s never ended, and blocked the rollback for good](an-audit-that-never-ended.md)
- [Damage was forgotten past 32 tables](findings-past-the-thirty-second.md)
- [Damage was not listed while a copy was down](damage-was-not-listed-while-a-copy-was-down.md)
- [`dismiss` altered the values that it printed for the last time](dismiss-altered-what-it-printed.md)
- [Drift past `max_mismatches` was not listed](drift-past-the-limit-was-not-listed.md)
- [`finish --accept-unchecked` gave up its search for foreign writes at the first error](finish-gave-up-a-search-at-the-first-error.md)
- [Foreign writes to a table that had changed](foreign-writes-to-a-table-that-changed.md)
- [Long keys stopped all drift reports](long-keys-stopped-drift-reports.md)
- [One table's job stopped the search for damage in all](one-job-stopped-the-search-for-damage.md)
- [`start` cleared the foreign writes](foreign-writes-and-the-next-start.md)
- [The brake held the search for silent damage past its promise](the-brake-held-the-scrub-past-its-promise.md)
- [Two wrong values that no check can tell from right ones](what-a-document-cannot-say.md)
- [Verdicts that came too late](verdicts-that-came-too-late.md)
- [`verify` missed an orphan that replay had just written](verify-missed-a-fresh-orphan.md)
- [`verify` passed over a table that had just been made](verify-passed-over-a-table-just-made.md)
- [What the record of foreign writes let pass](what-the-record-of-foreign-writes-missed.md)
- [Writes to a table made after the cutover were called foreign](writes-before-a-table-joined.md)

### Changes of schema

- [A change during the copy was followed, and never mended](a-mend-was-dropped-during-a-copy.md)
- [A change of a live collection held up its calls](a-change-queued-behind-a-late-transaction.md)
- [A change that was undone between two looks left wrong documents](undone-unseen.md)
- [A column that was added and written during `start` was not copied](a-column-from-before-the-log.md)
- [A column that was converted during a copy halted the migration](a-conversion-during-a-copy-halted-it.md)
- [A column's name looked like a parameter](a-name-that-looked-like-a-parameter.md)
- [A copy ended between two looks at the schema](a-copy-ended-between-two-looks.md)
- [A default of `w: 2` passed for a majority](a-counted-concern-passed-for-a-majority.md)
- [A default with more digits than its column](a-default-finer-than-its-column.md)
- [A driver's number lost its zeros when its column lost its scale after a rollback](a-scale-that-went-after-a-rollback.md)
- [A dropped column took away the rollback](a-dropped-column-took-the-rollback.md)
- [A dropped column's name was used again for a moment](a-dropped-name-was-used-again.md)
- [A generated column's function halted the log](a-generated-columns-function-halted-the-log.md)
- [A key that was gone for a moment lost rows](a-key-was-gone-for-a-moment.md)
- [A live side's rule is built before its predecessor is dropped](a-rule-is-built-before-its-predecessor-goes.md)
- [A long load of a new partition stops replay once another table changes](a-busy-new-partition-stops-replay.md)
- [A nested column that was made again left every document unreadable](a-nested-column-made-again.md)
- [A new rule or default does not reach a driver at once](a-change-reaches-a-driver-late.md)
- [A number lost its zeros with its column's scale](a-number-lost-its-zeros.md)
- [A partition's own `NOT NULL` was neither kept nor named](a-partitions-own-not-null.md)
- [A partition's second detachment went unseen](a-partition-was-detached-twice.md)
- [A renamed column hid an orphan from the rollback](a-renamed-column-hid-an-orphan.md)
- [A rollback left generated columns stale beside a new column](two-mends-of-one-table.md)
- [A row of a new partition was deleted twice](a-new-partitions-row-was-deleted-twice.md)
- [A rule that lost a column had a gap, and took duplicates](a-narrowed-rule-had-a-gap.md)
- [A rule that the source had relaxed waited for another table](a-relaxed-rule-waited-for-another-table.md)
- [A rule that was replaced by a lost one stopped holding](a-rule-replaced-by-a-lost-one.md)
- [A table that joined ended an ALTER on another](a-joining-table-ended-an-alter.md)
- [A table that was a partition for a moment lost its writes](a-table-was-a-partition-for-a-moment.md)
- [A table that was made again after the cutover got no index](a-remade-table-got-no-index.md)
- [A table that was made again kept its old shard key](a-remade-table-kept-its-shard-key.md)
- [A unique index made after the cutover missed documents that omit a default](late-unique-index-and-defaults.md)
- [A unique index's build blamed sound rows while a lane lagged](a-build-blamed-rows-of-lanes-that-lagged.md)
- [A volatile default beside a widening was guessed](a-volatile-default-was-guessed.md)
- [A widened key hid every row](a-widened-key-had-another-id.md)
- [A widening hid a dropped partition, and still hides a truncated one](a-widening-hides-a-lost-partition.md)
- [A widening hid that the keys had been converted](a-widening-hid-converted-keys.md)
- [A worker on the old plan completed a stub](a-load-under-an-old-plan.md)
- [After a change of type, a default kept the old type's bytes](a-default-in-the-old-types-bytes.md)
- [After a rename and a widening, an orphan no longer blocked the rollback](a-rename-and-a-widening-forgot-an-orphan.md)
- [An attached partition's rows were never copied](an-attached-partition-passed-for-a-new-one.md)
- [An increment missed the default of an omitted field](an-increment-of-an-omitted-default.md)
- [An index build held up every schema change, replay and the rollback](an-index-build-held-up-schema-changes.md)
- [An index that took over 30 s to build was begun again for ever](an-index-build-that-never-ended.md)
- [Behind a mongos, Tidemark's own index build held up schema changes](a-build-overtakes-a-collmod-behind-a-router.md)
- [DDL waits until the live side keeps its checks](ddl-waits-for-the-live-side.md)
- [Many new enum values, or a type's new name, halted a table](many-enum-values-halted-a-table.md)
- [MongoDB refuses work under an old plan](a-deposed-leaders-edit.md)
- [Replay kept an index build from ending](replay-kept-an-index-build-from-ending.md)
- [Replay to a table of 1,100 partitions used up PostgreSQL's locks](a-table-of-many-partitions.md)
- [Rows replayed just after `ADD COLUMN … DEFAULT` got null](a-version-newer-than-its-columns.md)
- [Rows replayed just after `ADD … DEFAULT now()` and a widening got a later time](new-column-beside-a-widening.md)
- [Rows that were replayed just after `ADD COLUMN` got null](a-rewrite-hid-a-new-columns-default.md)
- [`start` held the writes to a table of many partitions](start-held-a-table-of-many-partitions.md)
- [Swapping two unique columns' names stalled the edit](swapped-column-names.md)
- [The application's transactions kept an index from being built](the-application-kept-an-index-build-out.md)
- [`VACUUM FULL` halted a live table](a-vacuum-halted-a-live-table.md)
- [`VACUUM FULL` of a partition halts its table after a cutover](a-vacuumed-partition-halts.md)
- [Widening `real` to `double precision` replayed a value that never was](a-logged-real-read-as-a-double.md)

### Setup and `check`

- [A database's first large object went unseen for a minute](a-first-large-object-went-unseen.md)
- [A missing comma became part of a field's name](a-missing-comma-named-a-field.md)
- [A pattern excluded nothing](a-pattern-that-excluded-nothing.md)
- [A table that belongs to an extension was left out in silence](an-extensions-table-was-left-out.md)
- [A waiver spread to another table's index](a-waiver-stays-with-its-table.md)
- [An at sign in an option hid another database](an-at-sign-hid-the-database.md)
- [An implicit cast to text failed the start](an-implicit-cast-failed-the-start.md)
- [`check` only warned of two unsafe PostgreSQL servers](postgresql-servers-that-check-only-warned-of.md)
- [Five limits that are bugs](five-limits-that-are-bugs.md)
- [`init` wrote a file that `check` refused](init-wrote-too-large-a-file.md)
- [`init` wrote another URL than it was given](init-wrote-another-url.md)
- [Limits that were looked at again, and stay](limits-that-stay.md)
- [`start` stopped a subscriber of all tables](start-stopped-a-subscriber-of-all-tables.md)
- [Status gave a cap on the log that was not the real one](the-logs-real-limits.md)
- [Two fixes that `check` printed stopped the application's writes](fixes-that-stopped-the-application.md)
- [Two tables of a plan shared a collection](two-tables-shared-a-collection.md)
- [What only PostgreSQL does stops at the cutover](what-only-postgresql-does.md)
- [A default that began with `NULLIF` was taken for none](a-default-that-began-with-null.md)
- [A word index behind a tenant's column was dropped in silence](a-word-index-behind-a-tenant.md)
- [The manual's example of a declared index was refused](the-manuals-index-was-refused.md)

### Values, checks and unique indexes

- [A check on `tableoid` stopped every reading of the catalog](a-check-on-a-system-column.md)
- [A generated value was cut short](a-generated-value-was-cut-short.md)
- [A null in an array of a NOT NULL domain blocked a rollback](a-null-element-of-a-domain.md)
- [A null sub-document stopped fills and edits](a-null-sub-document.md)
- [A period was checked for overlap, and not for cover](a-period-was-not-checked-for-cover.md)
- [A rollback before an old unique index had gone wedged the migration](a-rollback-before-an-old-rule-had-gone.md)
- [A row that broke one check was held to none](one-broken-check-lifted-the-others.md)
- [A small value swelled until its process was killed](a-small-value-swelled-without-bound.md)
- [A version got a later generated value](a-version-got-a-later-generated-value.md)
- [A very large validator halted the migration at the cutover](a-large-validator-halted-the-cutover.md)
- [An old row of a `jsonb` domain blocked the rollback](a-json-domain-blocked-the-rollback.md)
- [An `xml` value with a blank line after its declaration could not come back](xml-that-starts-with-a-newline.md)
- [Another spelling of an IPv6 address passed a unique index](another-spelling-of-an-address.md)
- [`finish --accept-unchecked` never ended without the source](finish-without-a-source.md)
- [Keys went through the database's own casts](the-databases-own-casts.md)
- [Keys were compared by the database's own operators](the-databases-own-operators.md)
- [MongoDB takes a value that is too long for PostgreSQL's index](a-value-too-long-for-an-index.md)
- [MongoDB took values that blocked the rollback](values-that-could-not-come-back.md)
- [Old nulls under `NOT NULL ... NOT VALID` halted the copy](not-null-that-is-not-valid.md)
- [One fix let a new unique index miss omitted fields again](a-late-unique-index-and-omitted-fields.md)
- [One value, refused under a code of the setup, halted the way back](a-value-under-a-code-of-the-setup.md)
- [The validator refused a long text that matches its pattern](a-long-text-missed-its-pattern.md)
- [The validator took values that no row can hold](the-validator-took-values-of-no-row.md)
- [Unique values that all moved up by one stopped the way back](lanes-that-lock-each-other-out.md)
- [A date within `jsonb` was acknowledged, and blocked the rollback](a-date-in-jsonb-blocked-the-rollback.md)
- [A key with microseconds was no Date](a-key-with-microseconds-was-no-date.md)
- [A column's scale made strings of ordinary amounts](a-scale-made-strings-of-amounts.md)
- [An embedded table's unique rule missed long decimals](an-embedded-rule-missed-long-decimals.md)
- [Mongoose's `deleteOne` missed a copied child](mongoose-missed-a-copied-child.md)

### Replay and the copy

- [A batch that was too large was sent again for ever](a-batch-too-large-for-ever.md)
- [A busy sharded MongoDB could not be made ready for a cutover](a-busy-cluster-was-never-made-ready.md)
- [A copy halted over rows that it did not name](a-copy-that-named-no-key.md)
- [A direct connection missed an election](a-direct-connection-missed-an-election.md)
- [A document that changed shards lost an update on the way back](a-move-whose-delete-came-late.md)
- [A key's index with an order of its own was never used](a-key-index-with-its-own-order.md)
- [A late worker released log that replay had yet to read](a-late-release-of-the-log.md)
- [A look for one event read them all](a-look-for-one-event-read-them-all.md)
- [A lost standby blocked the rollback under a false cause](a-lost-standby-blocked-the-rollback.md)
- [A lost standby sent the copy to the primary](a-lost-standby-sent-the-copy-to-the-primary.md)
- [A member that had run alone was never reached again](a-member-that-ran-alone-was-forgotten.md)
- [A moved collection halted the way back over another](a-moved-collection-cost-another-its-versions.md)
- [A new shard passed for a removed one of its name](a-shard-with-a-former-name.md)
- [A pause lost the slot to the idle timeout](a-pause-lost-the-slot.md)
- [A removed shard took its unread writes along](a-removed-shard-took-writes-along.md)
- [A row that changed its shard key met its own orphan, and was blamed for it](a-row-that-met-its-own-orphan.md)
- [A silent standby at the head of the URL held up every connection](a-silent-first-host.md)
- [A small update of large rows filled a worker's memory](a-small-update-of-large-rows.md)
- [A tool's copy of the slot was dropped](a-tools-copy-of-the-slot-was-dropped.md)
- [A wipe retried for good a transaction that was too large for MongoDB's cache](a-wipe-outgrew-the-cache.md)
- [A worker that was cut off kept its work while any store node was down](a-cut-off-worker-beside-a-dead-shard.md)
- [An added shard is marked with the writes, and not by the clock](an-added-shard-is-marked-with-the-writes.md)
- [Another tool's publication halted the way back](a-filtered-publication-halted-the-way-back.md)
- [One halted table stopped the way back for all](a-halted-table-stopped-the-way-back.md)
- [One row, refused under an unlisted code, stopped all replay](one-row-under-an-unlisted-code.md)
- [Replay missed a row that MongoDB's log had never given it](replay-missed-a-row-that-it-was-never-given.md)
- [Replay overwrote the row of another key](a-case-blind-key-overwrote-a-row.md)
- [Replay passed over a delete that PostgreSQL refused](a-refused-delete-was-passed-over.md)
- [Resharding lost rows on the way back, and stalled replay](a-resharded-collection.md)
- [Sparse rows took a worker past its memory](sparse-rows-and-a-workers-memory.md)
- [Suspected: a delete that goes first undoes a write](deletes-that-go-first.md)
- [The orphans that blocked a rollback could not be listed](orphans-could-not-be-listed.md)
- [The way back broke deferrable constraints](deferrable-constraints-on-the-way-back.md)
- [The way back fired a trigger, and doubled every posting](the-way-back-fired-a-trigger.md)
- [The way back made a round trip for each table](the-way-back-over-many-tables.md)
- [The way back published an update as a delete and an insert](an-update-came-back-as-a-delete.md)
- [The way back skipped writes when a new index moved a table to other lanes](a-table-that-changed-lanes.md)
- [Transactions in another database stalled the way back](transactions-elsewhere-stall-a-schema-change.md)
- [Two faults that are MongoDB's and its driver's](what-mongodb-does-by-itself.md)
- [Two MongoDB errors were retried for ever](mongodb-errors-that-came-back-for-ever.md)
- [Two stalls of work that is not migrated](work-outside-the-migration.md)
- [With the target down, the source stayed frozen and its log had no cap](duties-that-needed-both-sides.md)
- [Working transactions were evicted](evictions-of-working-transactions.md)
- [The copy of a growing table followed its new rows](the-copy-followed-new-rows.md)
- [An embedded row with no parent was dropped, and the cutover passed](a-child-with-no-parent-passed-the-cutover.md)
- [A re-read deleted the last copy of a row that the source had lost](a-reread-deleted-the-last-copy.md)
- [A grouped update crashed a router after a resharding](a-grouped-update-crashed-a-router.md)
- [Markers that do not pile up](markers-that-do-not-pile-up.md)
- [The second reading of a staged table ignored the throttle, and hid its errors](rereads-outside-the-throttle.md)
- [A quiet table that turned hot kept one lane](a-quiet-table-that-turned-hot.md)
- [A meeting of lanes could not split its batch](a-meeting-could-not-split-its-batch.md)
- [Rows that turned large took a worker's memory, or stopped a lane](rows-that-turn-large.md)
- [The log's reader left the standby, and replay stood still](the-reader-left-the-standby.md)
- [A standby's digests hid the long columns](a-standbys-digests-hid-the-long-columns.md)
- [A collection's chunks were dealt in another order](a-collection-dealt-in-another-order.md)
- [A lane could not reach its meeting in one commit](a-lane-could-not-reach-its-meeting.md)
- [A new feed read too much of the log again](a-new-feed-that-read-too-much-again.md)
- [A scan blamed the standby for its own hang-up](a-scan-blamed-the-standby-for-its-own-hang-up.md)

### Upgrades

- [A log of the first release passed for holding another store's commit](a-log-without-epochs-held-every-mark.md)
- [A null in a NOT NULL domain blocked a cutover after an upgrade](a-null-in-a-domain-blocked-a-cutover.md)
- [A plan of v0.3.0 reads its past from the databases](the-past-of-an-upgraded-plan.md)
- [A restored MongoDB undid a change that v0.3.0 had followed](a-restore-to-before-the-last-releases-changes.md)
- [A table that left under v0.5.0 stayed open on both sides](a-table-that-left-before-the-upgrade.md)
- [A table that was made again before an upgrade got its neighbours' values](a-table-halted-across-an-upgrade.md)
- [A wave that v0.3.0 began does not know the earlier ones](a-wave-of-the-last-release-knows-no-earlier-one.md)
- [After an upgrade in mid-wave, the cutover opened an aborted copy](an-upgrade-in-a-wave-opened-an-aborted-copy.md)
- [After an upgrade, an increment still missed an omitted default](omitted-defaults-from-the-last-release.md)
- [After an upgrade, old collections blocked the rollback as new](collections-from-before-an-old-cutover.md)
- [After an upgrade, revoking a stand-in did nothing](upgraded-user-keeps-openings.md)
- [An upgrade cut off a reader in silence](an-upgrade-cut-off-a-reader.md)
- [An upgrade during a `pg_dump` stopped the gateway](an-upgrade-during-a-dump.md)
- [Going back to v0.3.0 after a crash lost acknowledged writes](the-last-release-misread-the-log.md)

### Tests

- [A feed that opened beside its rival lost the cut, and two tests that assumed an order](a-feed-that-opens-beside-its-rival.md)
- [A test lost the port of a node that it had stopped](a-stopped-nodes-port-was-taken.md)
- [A test slowed a link before the third control node was back](a-slow-link-before-the-third-node.md)
- [A test that made a slot within a scan failed now and then](a-test-made-a-slot-within-a-scan.md)
- [A test took a read of a transfer as proof that it was settled](a-test-that-took-a-read-for-a-settled-transfer.md)
- [A test's proxy struck at the wrong `UPDATE`](a-proxy-struck-at-the-wrong-update.md)
- [Four leads that were seen once](four-leads-that-were-seen-once.md)
- [Races in the tests on real databases are found by slowing the nodes down](amplifying-the-races-between-nodes.md)
- [Tests skipped in silence, or gave way on a slow machine](tests-that-skipped-in-silence.md)
- [Tests that leaned on what MongoDB happens to choose](tests-that-leaned-on-mongodbs-choices.md)
- [The drill could see neither write skew nor an untrue refusal](the-drill-missed-write-skew.md)
- [The drill excused the gateway's own waits, and never met the write block](the-drill-excused-the-gateways-own-waits.md)
- [The drill passed over known misses](the-drill-passed-over-known-misses.md)
- [The drills of earlier releases, run by run](the-drills-of-earlier-releases.md)
- [The suite starved its own tests](the-suite-starved-its-own-tests.md)
- [The suite starved itself](the-suite-starved-itself.md)
- [The tests that changed with the fixes](the-tests-that-changed-with-the-fixes.md)
- [The tests that had been made easier, run as they were](the-tests-that-were-made-easier.md)
- [Four chance failures on 32 cores](four-chance-failures.md)
- [A suite for eight cores](a-suite-for-eight-cores.md)
- [The browser's own console failed a test](the-browsers-own-console-failed-a-test.md)

# Design decisions

Each entry gives a problem, the options that were tried, their numbers and the choice.

## The control plane and replay

- [One way to refuse a setup that could go wrong](risks-accepted-by-name.md)
- [A rollback rests on the drain, not on the proof](a-rollback-from-a-slow-target.md)
- [The target's log is stored on the source before it is replayed](the-spool.md)
- [A rollback without the target is a halt, and its list lives with the control nodes](a-rollback-without-the-target.md)
- [A refused row's transaction is looked for in the target's log](torn-transactions.md)
- [A worker's window, and workers kept for replay](a-workers-window.md)
- [A control node never trusts its own disk](control-node-disks.md)
- [The control plane: one leader hands out work, and etcd keeps the record](control-plane.md)
- [A cursor for each lane, not a position in each document](lane-cursors.md)
- [A side's capabilities are found once, when it is opened](capabilities-found-at-open.md)
- [One way to write a loop](one-way-to-write-a-loop.md)
- [An idle migration lets its logs rest](what-an-idle-migration-costs.md)
- [The page is rendered on the server](page-rendered-on-the-server.md)
- [One large transaction: memory by feed, and upserts from the last key down](replay-of-a-large-transaction.md)
- [Towards 1,000 nodes with three replicas and default settings](a-thousand-nodes-by-default.md)
- [Replay into MongoDB over 900 tables](replay-over-many-tables.md)
- [PostgreSQL to MongoDB on separate machines](the-real-pair-on-separate-machines.md)
- [Stalls are found by lack of progress, not by errors](stalls-are-found-by-progress-not-by-errors.md)
- [The migration's state changes in one pure function](the-state-changes-in-one-pure-function.md)
- [One warden, and one decision about fences and history](one-warden-and-one-decision.md)
- [Workers that join, die, or cannot reach the stores](workers-that-fail-or-join.md)

## The proof

- [The throttle is a brake, and harm has the burden of proof](a-brake-that-needs-proof.md)
- [A sweep that moves hashes](a-sweep-of-hashes.md)
- [Under the brake, the first sweep reads the source's stored sums](a-sweep-of-stored-sums.md)
- [Finding changed and removed documents on each replica](document-store-scrub.md)
- [Reading back every version](every-version-read-back.md)
- [Foreign writes are recorded from the log, not from the drift](foreign-writes.md)
- [The proof: suspects anywhere, verdicts only in the lane](proof-design.md)
- [Repair scrubs only the keys that it mends](repair-scrubs-only-the-keys-it-mends.md)
- [The scrub: record, mend, then compare](scrub-order-and-pace.md)
- [The sweep: one pass, after the copy](speed-sweep.md)

## The throttle

- [On a shared machine, workers and the standby stand aside](standing-aside.md)
- [What a slow request waits for, and why the brake lets go on one machine](what-a-slow-request-waits-for.md)
- [The slowest writes wait for a disk that has slowed, and three cures showed nothing](what-the-slowest-writes-wait-for.md)
- [A busy PostgreSQL is read in short prepared statements, and replay is what is left](short-statements-on-a-busy-postgres.md)
- [Bulk reads run in an idle-class process beside each storage node](an-idle-reader-beside-each-storage-node.md)
- [A checkpoint costs the node no flush, and workers read its files as they are](checkpoints-without-a-flush.md)
- [A shard grants credit for its loads](credit-from-the-shard.md)
- [The throttle: count slow requests, against a baseline that the work cannot raise](throttle-baseline-and-floor.md)
- [The throttle: why a fifth of the traffic gave no speed](throttle-calm-traffic.md)
- [The throttle: compare each tick of work with the lulls around it](throttle-interleaved-lulls.md)
- [The throttle: replay alone slows a busy PostgreSQL, and this is only partly solved](throttle-replay-on-postgres.md)

## The gateway

- [Compared reads leave the verdict to the lanes](compared-reads.md)
- [Keys that have no row to lock](keys-that-have-no-row-to-lock.md)
- [Asking PostgreSQL about a row](asking-postgresql-about-a-row.md)
- [A local cluster asks for one token on every port](a-token-on-every-port.md)
- [The Go client's binary form](gateway-binary-form.md)
- [How a gateway finds the live side](gateway-finding-the-live-side.md)
- [A gateway reserves room for rows before it calls a side, and refuses by measured speed](gateway-memory-and-overload.md)
- [The gateway takes the application's role on PostgreSQL, and checks its roles on MongoDB](gateway-rights.md)

## Rows, documents and schemas

- [A balance went to -95 past `CHECK (bal >= 0)`](the-sources-rules-on-the-target.md)
- [A table can leave a running migration](tables-that-leave.md)
- [`every_version`: a contract that is checked beforehand](every-version-as-a-contract.md)
- [Routine changes to columns are edits, and a live target is only filled in](columns-that-change.md)
- [An exclusion follows a table's columns, and a deleted row's excluded values go with it](excluded-values-follow-the-shape.md)
- [Embedded rows on a live target](embedded-rows-on-a-live-target.md)
- [Embedded tables: a column of rows, read again when it changes](embedding.md)
- [Decimals, and one _id for each key](mapping-decimals-and-keys.md)
- [jsonb as nested BSON, and the codec's speed](mapping-jsonb-and-speed.md)
- [Documents in the shape that their users expect](document-shapes.md)
- [Timestamps: a date, and a companion for the microseconds](mapping-timestamps.md)
- [Truncation, new columns and lost shards are all one thing: copy it again](tables-that-change.md)

## PostgreSQL

- [Sequences: count where the numbers are given, and only move forward](numbers-from-the-targets-log.md)
- [The heap audits the index that the copy and the proof both use](auditing-the-key-index.md)
- [A backlog in windows, and slots for parts of the keys](postgres-backlog-in-windows.md)
- [Noticing changes that the log does not show](postgres-changes-without-rows.md)
- [PostgreSQL's planner refuses the reads of a closed table](postgres-closed-to-everyone.md)
- [A standby decodes the log through a temporary slot, while the primary's slot keeps it](postgres-decoding-on-a-standby.md)
- [A fence that PostgreSQL enforces](postgres-fence.md)
- [PostgreSQL's grants change before the pause, and commit with the fence](grants-change-before-the-pause.md)
- [The way back makes no round trip for each table](the-way-back-over-many-tables.md)
- [Thousands of tables take time in proportion](thousands-of-tables.md)
- [`check` estimates from rows that it has mapped](an-estimate-from-mapped-rows.md)
- [Foreign keys and sequences on the way back](postgres-foreign-keys-and-sequences.md)
- [A shut TCP window lets one stream carry the peak over a network](postgres-a-shut-window.md)
- [Reading PostgreSQL's log](postgres-reading-the-log.md)
- [Scanning PostgreSQL, and writing back to it](postgres-scans-and-replay.md)
- [A silent PostgreSQL connection is judged by asking the server, not by a deadline](postgres-silence-and-locks.md)
- [A sequence moves past new numbers, into room](sequences-and-far-numbers.md)
- [Sessions that run the application's code have its settings](the-applications-settings.md)
- [What three public schemas showed of check and its advice](three-public-schemas.md)

## MongoDB

- [MongoDB's write block stands behind the roles](the-write-block.md)
- [Who went without the write block, unasked](who-went-without-the-write-block.md)
- [An abort leaves a view in the copy's place](a-view-in-an-aborted-copys-place.md)
- [`Unauthorized` proves nothing about a write that the driver sent twice](an-error-after-a-lost-reply.md)
- [A table made after the cutover joins only if that loses none of its rows](made-after-the-cutover.md)
- [The seal was slow on a busy machine because its barrier made hundreds of commits](mongodb-a-seal-on-a-busy-machine.md)
- [Reading MongoDB's changes](mongodb-change-stream.md)
- [Fencing MongoDB](mongodb-fence.md)
- [MongoDB's fence is a type of its own](mongodb-fence-as-a-type.md)
- [Nobody waits for a frozen process: heartbeats, hedges and eviction](mongodb-frozen-processes.md)
- [A lost transaction's locks are freed by its session's next transaction, and not by a kill](mongodb-locks-behind-a-frozen-shard.md)
- [A switch needs MongoDB's config servers for one step, and cannot do with less](mongodb-one-step-needs-the-config-servers.md)
- [Each MongoDB transaction stays on one shard, and a stamp keeps it fenced](mongodb-one-shard-for-each-transaction.md)
- [The default shard key keeps every rule, and any other has to be accepted](mongodb-shard-keys-that-keep-rules.md)
- [Claims are complete before the cutover, so no writer asks every shard](claims.md)
- [A wrong total that MongoDB gives by itself](mongodb-snapshot-reads.md)
- [MongoDB is closed to every user by a stand-in for each role](mongodb-stand-in-roles.md)
- [MongoDB is swept in one pass where both sides order keys alike](mongodb-sweep-in-one-pass.md)
- [PostgreSQL and MongoDB hash long values for the sweep](hashes-on-postgresql-and-mongodb.md)
- [A table is swept as soon as it is loaded](the-sweep-trails-the-copy.md)
- [The scrub of a busy database keeps its pace](the-scrub-of-a-busy-database.md)
- [The way back reads each shard apart, and stays one stream](mongodb-way-back-by-shard.md)
- [Leaving no transaction open in MongoDB](mongodb-what-an-abort-leaves.md)
- [Doing without post-images on a sharded MongoDB](mongodb-without-post-images.md)
- [On eight shards the limits are the servers and the tool's link, so lanes stay on one worker](mongodb-where-each-limit-is.md)
- [Writing to MongoDB](mongodb-writes.md)
- [Lanes run apart, and meet when a unique value collides](unique-values-on-many-lanes.md)
- [A shard that is behind spills to disk, and the others go on](one-shard-stopped-all-lanes.md)
- [The way back lost its third before it read anything](where-a-backlog-waits.md)
- [A value in a unique index has one spelling, and a validator keeps it for good](one-spelling-in-a-unique-index.md)
- [A rule is kept exactly, or refused by name](uniqueness-rules.md)
- [A second wave shares the target, and a managed MongoDB is fenced at the gateway](waves-and-the-gateway-as-fence.md)

## The built-in engines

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

## Speed and scale

- [3.1 billion rows on 1,000 machines](a-thousand-machines.md)
- [The baseline](baseline.md)
- [What a small call costs, and how to make fewer](calls-with-hundreds-of-nodes.md)
- [What bends at hundreds of shards](hundreds-of-shards.md)
- [Many workers on one shard](many-workers-on-one-shard.md)
- [MigrateX and the family](migratex-and-the-family.md)
- [Copying into MongoDB, against dsync](peer-copy-into-mongodb.md)
- [The copy into sharded MongoDB: what a row costs, and what was worth changing](the-copy-into-shards.md)
- [The real pair against the release](the-real-pair-against-the-release.md)
- [Figures of earlier releases](figures-of-earlier-releases.md)
- [The copy of narrow rows is near the limit of MongoDB's transactions](a-copy-at-the-limit-of-transactions.md)
- [The copy of wide rows waits for MongoDB, and more loads do not help](wide-rows-wait-for-mongodb.md)
- [Fewer rows in flight, and a lane that waits, keep the copy going under writes](loads-and-replay-in-each-others-way.md)
- [A large table's hashed shard index is built after its copy](the-shard-index-comes-last.md)
- [Copying into MongoDB: designs that avoid the cost](peer-copy-other-designs.md)
- [The figures from one machine no longer stand for the product](peer-figures-on-one-machine.md)
- [Keeping up with both logs through the whole pipeline](peer-reading-both-logs.md)
- [The pause between PostgreSQL and MongoDB](realdb-the-pause.md)
- [Handing out scans by the node that has their rows](scans-by-node.md)
- [What stands between the built-in engines and their speed goals](speed-limits.md)
- [The peak, the pause and the backlog](speed-peak-and-replay.md)
- [Reading a key in a store that is larger than its cache](speed-point-reads.md)
- [Switching with hundreds of shards](switching-hundreds-of-shards.md)

## Tests and first uses

- [One budget of cores admits the tests' rigs](one-budget-of-cores.md)
- [The PostgreSQL and MongoDB connectors against their servers](connector-review.md)
- [What the fault tests found](fault-tests.md)
- [A first use, from the manual alone](first-use.md)
- [How the load generator knows what a row may hold](ledger-record-of-writes.md)
- [Docs that the tests run](operator-docs-that-run.md)
- [Judging a migration between real databases](realdb-judging-a-migration.md)
- [The simulation](simulation.md)
- [The drill judges PostgreSQL and MongoDB from outside, against a twin](the-drill-on-real-databases.md)
- [After the fixes, faults behind the write block gave no wrong answer, and two more ways to wait](the-promises-after-the-fixes.md)
- [Under faults, the rollback's flags lost no write, and one command gave up](the-way-back-tried-by-a-stranger.md)
- [Embedding and claims, tried by someone who wrote neither](embedding-and-claims-tried-by-a-stranger.md)
- [A dead target, tried by someone who did not write the way out](a-dead-target-tried-by-a-stranger.md)
- [Two waves can be run from the manual, which lacked four steps](two-waves-from-the-manual.md)
- [Under writers that never stop, two waves first went wrong in three ways, and now match their record](two-waves-under-plain-drivers.md)
- [Tests that switch get a quiet machine, and their flakes are hunted on a loud one](tests-that-share-a-machine.md)

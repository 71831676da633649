# Work that was set aside

Commit `19f48e5a` has the tree of the work that followed v0.5.0. None of it was released, because each of its three hand-ins failed one test in CI.
Its own commits, of which the last was `fe672004`, are lost, so the tree is kept as one commit.

It has a rollback from a slow or dead target, embedded rows, document shapes, claims for unique values across shards, compared reads, one warden for the leader's duties,
speed work on the copy, replay and the throttle, and a shorter manual. Today's product has none of these. Bug fixes that were taken from it have entries in [the journal](../README.md).

| Its fix or find | Here |
|---|---|
| Nulls just after `ADD COLUMN` | That race was in its own code. Its test is taken, and a kindred bug of v0.5.0's is fixed |
| A disconnect that took 10 s; the way back over many tables; the block that was lifted before the decision | Made again |
| Event triggers without a superuser | Made again |
| A feed that opens beside its rival; a tear where a row changes shards at the cut; all finds in `stranded` | They need the spool. Without it the standby is whole only after a drain, which has no cut |
| `TestRollbackKeepsWhatItIsToldToAccept`, which failed in CI | The test assumed that replay would not fold two versions of a key into one batch. Folding is promised behaviour, and the flags under test are not here |
| A lost standby sent the copy to the primary | v0.5.0 does that by design |
| The finds in embedding, claims and the rollback's flags | Those features are not here |
| A long command that did not outlive its leader | Fixed with the redirected commands |

These entries tell of that tree.

- [Closing a client took 10 s, and refused a cutover](a-disconnect-that-waited-for-a-heartbeat.md)
- [A feed that opened beside its rival lost the cut, and two tests that assumed an order](a-feed-that-opens-beside-its-rival.md)
- [A lost standby sent the copy to the primary](a-lost-standby-sent-the-copy-to-the-primary.md)
- [Rows replayed just after `ADD COLUMN … DEFAULT` got null](a-version-newer-than-its-columns.md)
- [The copy of narrow rows is near the limit of MongoDB's transactions](a-copy-at-the-limit-of-transactions.md)
- [A dead target, tried by someone who did not write the way out](a-dead-target-tried-by-a-stranger.md)
- [A rollback rests on the drain, not on the proof](a-rollback-from-a-slow-target.md)
- [A rollback without the target is a halt, and its list lives with the control nodes](a-rollback-without-the-target.md)
- [Towards 1,000 nodes with three replicas and default settings](a-thousand-nodes-by-default.md)
- [`check` estimates from rows that it has mapped](an-estimate-from-mapped-rows.md)
- [Claims are complete before the cutover, so no writer asks every shard](claims.md)
- [Compared reads leave the verdict to the lanes](compared-reads.md)
- [Documents in the shape that their users expect](document-shapes.md)
- [Embedded rows on a live target](embedded-rows-on-a-live-target.md)
- [Embedding and claims, tried by someone who wrote neither](embedding-and-claims-tried-by-a-stranger.md)
- [Embedded tables: a column of rows, read again when it changes](embedding.md)
- [Figures of earlier releases](figures-of-earlier-releases.md)
- [PostgreSQL's grants change before the pause, and commit with the fence](grants-change-before-the-pause.md)
- [PostgreSQL and MongoDB hash long values for the sweep](hashes-on-postgresql-and-mongodb.md)
- [Fewer rows in flight, and a lane that waits, keep the copy going under writes](loads-and-replay-in-each-others-way.md)
- [MongoDB's fence is a type of its own](mongodb-fence-as-a-type.md)
- [A shard that is behind spills to disk, and the others go on](one-shard-stopped-all-lanes.md)
- [One warden, and one decision about fences and history](one-warden-and-one-decision.md)
- [One way to write a loop](one-way-to-write-a-loop.md)
- [Replay into MongoDB over 900 tables](replay-over-many-tables.md)
- [A busy PostgreSQL is read in short prepared statements, and replay is what is left](short-statements-on-a-busy-postgres.md)
- [On a shared machine, workers and the standby stand aside](standing-aside.md)
- [The copy into sharded MongoDB: what a row costs, and what was worth changing](the-copy-into-shards.md)
- [The real pair against the release](the-real-pair-against-the-release.md)
- [PostgreSQL to MongoDB on separate machines](the-real-pair-on-separate-machines.md)
- [The scrub of a busy database keeps its pace](the-scrub-of-a-busy-database.md)
- [A large table's hashed shard index is built after its copy](the-shard-index-comes-last.md)
- [The target's log is stored on the source before it is replayed](the-spool.md)
- [A table is swept as soon as it is loaded](the-sweep-trails-the-copy.md)
- [The way back makes no round trip for each table](the-way-back-over-many-tables.md)
- [The rollback's flags, tried under faults: no lost write, and one command that gave up](the-way-back-tried-by-a-stranger.md)
- [Thousands of tables take time in proportion](thousands-of-tables.md)
- [A refused row's transaction is looked for in the target's log](torn-transactions.md)
- [What a slow request waits for, and why the brake lets go on one machine](what-a-slow-request-waits-for.md)
- [An idle migration lets its logs rest](what-an-idle-migration-costs.md)
- [The slowest writes wait for a disk that has slowed, and three cures showed nothing](what-the-slowest-writes-wait-for.md)
- [The way back lost its third before it read anything](where-a-backlog-waits.md)
- [Who went without the write block, unasked](who-went-without-the-write-block.md)
- [The copy of wide rows waits for MongoDB, and more loads do not help](wide-rows-wait-for-mongodb.md)

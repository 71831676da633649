# A unique index that came after `start` cost an `every_version` table its versions

**Found by** the tester of the fixes (a model). With a partial index on the way back it came from [keeping a table in its lanes](a-table-that-changed-lanes.md). The other cases are older.

**How it showed.** Unique values passed between rows. 295 of 405 versions never reached PostgreSQL, and 25 of 120 never reached MongoDB. Each key ended right, so `verify` was clean.

**Cause.** Such a table's versions are free of collisions only in the log's order, which one lane keeps. A table that gains its first rule stays on many.
The lane of the row that took a value could commit first, and the version that had held it in passing was then refused. A meeting does no better, as it writes one lane's rows after another's.

**Failed attempt.** Such a table's changes were committed only at meetings, where all lanes come to one position, and in the log's order. That kept every version, and was undone because it could stop replay for all tables.
A tester of the fixes (a model) updated 100,000 rows in one statement. After 90 s a sharded MongoDB had 4,600 of them, and had not had a later write to another table. Without the attempt all came in 2 s.
On the way back, a backlog of 150,000 writes to 20 rows did much the same.

A meeting takes all lanes' queues into one transaction, which nothing bounds or halves. In the log's order, mongos changes shard at almost every write, and PostgreSQL needs a round for each repeated key.
So the batch passed its 25 s, and the feed began again and filled its queues again. A bound on meetings was not tried: it changes how every collision is settled, and leaves the cost of each write.

**Still open.** A fix must also cover the way back, where the owner builds the index at any moment, and the lanes run freely until that is followed.

**Tests,** all expected to fail. `TestUniqueIndexThatCameAfterTheStartCostsMongoDBNoVersion` passes values both ways between two rows, so that no order of lanes fits.
`TestUniqueIndexThatCameAfterTheStartCostsPostgresNoVersion` and `TestUniqueIndexThatIsMadeWhileLanesAreApartCostsPostgresNoVersion` hold all lanes but one.

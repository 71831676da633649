# `VACUUM FULL` of a partition halts its table after a cutover

**Open.** Found by the tester of clients' records (a model).

**How it showed.** With MongoDB live and no other change, the table halted as rewritten, and a rollback was refused until `recopy`. The manual said that a `VACUUM` does nothing. No row was lost.

**Cause.** A partition's `TRUNCATE` is not in the log, which gives a partitioned table as one. So a partition that had a new file counted as truncated, and `VACUUM FULL` gives it one too. The catalog does not tell the two apart.

**Why it was first left.** A trigger could note a `TRUNCATE`, but a new partition has none at first, and a missed one would keep deleted rows.

**Built, and half undone.** The fence's own trigger notes it. The absence of a note counted with proof that the trigger was there. Each partition had a witness: the versions of its trigger and columns, and the number of its last truncation.
A new file under the same witness stood for the earlier file in the table's revision. That passed its tests on PostgreSQL 15 and 18.

| Option | Why not |
|---|---|
| A trigger of its own | Each partition of a running migration would need another lock |
| A counter in the partition's row of the state | The application's transaction would lock a row that Tidemark updates, or fail on it under REPEATABLE READ. Notes are only inserted |
| A function that the guard calls with its owner's rights | Anyone could call it, and halt a table. The guard itself has those rights, and calls it |

**The wrong guess** was that only `TRUNCATE` changes a partition's rows and file and leaves its columns alone. `SET UNLOGGED`, an update and `SET LOGGED` do too.
`TestNoChangeOfSchemaSlipsThroughACutover` caught it: ten updates never reached the target, and the cutover went ahead. So every new file counts again.
The note stays, since it shows [a truncation beside a widening](a-widening-hides-a-lost-partition.md).

**A way on, not built.** The server refuses `SET UNLOGGED` on a table that a publication names. A second publication that names each partition and publishes nothing could be part of the witness.

**Tests.** `TestVacuumFullOfAPartitionHaltsNothing` is expected to fail. `TestTruncationOfAPartitionIsToldFromARewrite` covers the note.

**Cost.** In three pairs of runs of `BenchmarkGuards` on a busy machine, the fence added 2.1, 2.0 and 2.3 µs to a prepared write of 13 µs, against -0.1, 2.5 and 2.0 µs without the note.

**Since then** it has been [fixed, by comparing the rows](a-vacuum-halted-a-live-table.md).

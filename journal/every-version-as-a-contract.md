# `every_version`: a contract that is checked beforehand

## Problem

Five known bugs each gave a table with `every_version` a wrong or missing version, or a new row an old one's excluded values, under a clean `verify`.
One was ours to fix. In the others the log lacks what it would take.

## One lane from the start

[A unique index that came after `start`](a-late-unique-index-cost-versions.md) refused the versions of a lane that was behind. Committing such a table at meetings had been tried, and stalled replay.
Now it has one lane whether or not it has a rule, so there is nothing to change when one comes, even on the standby. On a sharded MongoDB it has one for each shard, where only rows of one shard can collide.

With many lanes the three tests lost 12 of 40, 8 of 20 and 6 of 20 versions. With one they lose none.
The two tests of the way back had waited for one row to overtake another, which can no longer happen. They now wait until the free lane has passed all the writes, and still fail with many lanes.

The worry was speed. Seconds until the last write had arrived, two alternating runs each, with every server on the same few busy cores:

| | Many lanes | One lane |
|---|---|---|
| 100,000 rows updated, to a replica set | 3.4, 3.0 | 2.6, 2.8 |
| The same, to two shards | 7.8, 9.6 | 6.8, 6.7 |
| The same on the way back, from a replica set | 6.1, 6.6 | 4.5, 5.4 |
| The same, from two shards | 3.3, 4.7 | 5.4, 5.5 |
| 20,000 writes to 20 rows on the way back, from a replica set | 3.1, 3.0 | 1.5, 1.7 |
| The same, from two shards | 3.5, 2.0 | 1.9, 3.4 |

So nothing stalls, and one lane carries about 20,000 changes a second. These cores could not show what many lanes gain on a large server, which such a table now gives up.
An option for many lanes was not built: it would bring the bug back, and nothing measured asks for it.

Cursors rest on lanes, so a migration that an earlier release began keeps its own. There a late rule blocks the cutover until the table is copied again, which gives it one lane.
Halting the table at the refused version was considered for those. It would not save the version, and a copy on the way back keeps the lanes, so it would halt again.

## What the logs lack

| Setup | Why it cannot be fixed | Refused as |
|---|---|---|
| A value stored out of line, in a row whose key changes | It is in neither the log nor, later, the table. [Three ways were tried](every-version-across-a-key-change.md) | `TABLE.large_values` |
| A generated column that the log lacks, and that [cannot be computed](every-version-and-generated-columns.md) | An input is missing, or the function may not be called | `TABLE.COLUMN.versions` |
| `every_version` with a shard key outside `_id` | [Each shard logs its half of a move at its own time](a-move-whose-delete-came-late.md) | `TABLE.moved_versions` |
| Excluded columns with such a key | [Past the snapshots a new row can look like a moved one](a-new-row-past-the-snapshot-window.md) | `TABLE.inherited_values` |

Each needs a mapping that `init` never writes. The first is kept narrow by asking PostgreSQL: a table whose rows cannot grow large has no TOAST table, so `varchar(100)` alone is not refused.
For a function's rights the expression is run on one row, since no catalog shows what a function goes on to call. A call that only other rows reach is not seen.

Tests: `TestTableWhoseLogLacksPartsOfVersionsIsARisk`, `TestMappingThatTheLogsCannotServeIsRefusedUntilAccepted`, `TestLateRuleInAMigrationOfManyLanesBlocksTheCutoverUntilRecopied`.

In `TestLateRuleInAMigrationOfManyLanesCostsPostgresNoVersion` PostgreSQL got 12 of 20 versions. The lanes cannot be merged under the cursors of a live way back, so replay now halts before it skips one. All 20 arrive once the index is dropped. The feed's other tables wait meanwhile.
`TestFunctionOutOfReachThatOnlySomeRowsCallCostsNoVersionItsValue` has the call that only other rows reach. Running the expression on every row would read the whole table, and still miss a row that is yet to be written.

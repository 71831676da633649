# One update for many rows

## The problem

A batch sent MongoDB a statement for each row, and a shard pays for each statement beside the write itself.

## The design

The rows of one table now share an update with `multi`. It filters on a list of ids, and its pipeline replaces each document with the one at its id's place in a second list. Both lists are under `$literal`. A hint keeps the planner off the hashed index.
A batch's groups go in one `bulkWrite` of their own, inside the batch's transaction. Its reply has a count for each group.

| Case | What happens |
|---|---|
| A group finds fewer documents than it has rows | All its rows go again as upserts, in the same transaction |
| MongoDB refuses a row of a group, without saying which | The transaction is run again without groups, which names the row or leads to vacating |
| After either | That table has no groups for 2 s in this process |

Groups are tried during the copy too, since a table may be loaded long before its gate is clean. The rest of 2 s bounds what that wastes on a table that is still empty.

A row joins a group if it is whole, the source had it before, it has at most 32 KiB, and its place in the batch does not matter. A group has 12 to 500 rows and at most 1 MiB, and a batch with fewer than 32 such rows has none.
Tables with `every_version`, with claims, or with a shard key that is outside `_id` or only part of it are never grouped. Nor is anything on a plain replica set, where a batch is sent in order.

The server may log a group's write as a difference, so a change stream shows `update` where it showed `replace`. The proof's follower knows replay's writes by their session, which is unchanged.

## The size of a group

This is `BenchmarkGroups` with `-benchtime 24000x` and the least group lowered to 4: one shard of one member, a router, batches of 400 narrow rows, and two runs each. Each run took under half a second on a busy machine, so the CPU figures are noisy.

| Rows of a table in a batch | Thousand rows a second: upserts; groups | Servers' CPU, µs a row: upserts; groups |
|---|---|---|
| 4 | 53, 54; 50, 51 | 100, 110; 127, 128 |
| 8 | 70, 71; 71, 68 | 86, 108; 76, 78 |
| 16 | 72, 72; 70, 84 | 75, 79; 100, 61 |
| 50 | 74, 77; 97, 92 | 87, 75; 83, 53 |

Groups of 4 lose, and those of 50 were about a quarter faster. Between them the runs show no clear winner, so 12 is a guess. Tidemark's own CPU rose by 2 to 4 µs a row.
So groups need large batches, and one lane for a table on each shard. Their effect at the peak is in [the timings](four-changes-to-replay-over-many-tables.md).

## What is tested

The tests are in `TestOrderAcrossShards`, and each checks by the shards' counters that groups were sent.
They compare stored bytes after strings and keys that start with `$`, dotted and empty keys, NaN and negative zero, and over documents that differ only in field order or number type.
They also cover a short count in the copy with a marker and a late load, a duplicate and a swap under a unique index, commits that stay on one shard, and a follower that sees only a foreign write.

## What is left

- The suite's drills write too slowly to make groups. One drill was run by hand with groups of any size, on shards of three members.
- The limits of 32 rows, 32 KiB and 2 s are guesses. Groups during a copy have not been timed.
- Partial rows, tables sharded on part of `_id`, and plain replica sets could be grouped too.
- A delete now follows the groups, so a row that takes a deleted row's unique value costs its batch a second try.

## New rows are inserted

A log of every command showed that the tenth of the peak's writes which are inserts cost the shards more than any table's updates. They went as upserts, each of which plans a search for a key that is not there.
PostgreSQL's log now says which rows are new, and those go as inserts in the same `bulkWrite`. If MongoDB refuses one, as it does where a load or a marker has the key, the transaction is run again with upserts, and that table rests as after a group.
An earlier probe had found plain replaces no cheaper than upserts, and we had taken that to hold for new keys too.

One shard and a router on 12 cores, batches of 400 narrow rows, 60,000 rows a run, three runs in turn. `BenchmarkNewRows` repeats the first row.

| Servers' CPU, µs a row | Upserts | Inserts |
|---|---|---|
| 4 new rows of a table in a batch | 190, 175, 231 | 99, 99, 73 |
| 50 | 144, 160, 202 | 64, 56, 84 |

In the same runs, 50 updates of a table cost 155, 186 and 134 as upserts, and 91, 90 and 80 as a group.
Sending single updates without `upsert`, to be sent again if one finds nothing, gave 163, 159 and 135 against 164, 199 and 173 for 4 rows a table. That is within the noise, and was not built.

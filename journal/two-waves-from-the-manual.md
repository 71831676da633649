# Two waves can be run from the manual, which lacked four steps

The parts of a long migration had been tested one by one. This trial ran them together at `f6969cb`, by a model that had not read the product's code and followed the README and docs/.

## The trial

| | |
|---|---|
| Schema | Synapse's full schema 72 (Element), fetched for the trial and not in this repository. It has 138 tables and no partitions, so one partitioned table was added for each wave |
| Rows | 500 generated rows a table, 67,000 in all. Six tables refused the generated values |
| Source | PostgreSQL 18.6, with the [stand-ins for RDS's roles](../docs/postgres.md#privileges) |
| Target | MongoDB 8.3.7, two shards of three members, with `fence: gateway` and only [Atlas's built-in roles](../docs/mongodb.md#managed-services) |
| Left out | `users.password_hash` |
| Writes | One client inserted, updated and deleted through pgx or MongoDB's Go driver, as `/v1/route` said. It passed over tables with foreign keys, checks or other types than text, integers and booleans. Around a rollback it sent updates through the gateway, since that fence stops no plain driver |
| Expected dump | A second database, which got each acknowledged write and the same changes of schema. One altered value in it made the comparison fail |

Each wave took these changes once before its cutover and once after: an index made and one dropped, both concurrently; an integer widened; a column dropped and one renamed;
`NOT NULL` set and dropped; a column added with a constant default; and an empty partition attached. After the cutover, documents were written with the new field, the old name,
a number that only the wider type holds, and a key in the new partition. The first wave was rolled back, cut over again and finished. The second was rolled back.

| Wave | Tables | Written to | Writes: PostgreSQL, MongoDB, gateway | Halts, second copies | After the rollback |
|---|---|---|---|---|---|
| 1 | 37 | 33 | 2,727, 2,505, 165 | None | Equal to the expected dump |
| 2 | 103 | 81 | 5,213, 1,311, 431 | None | Equal to the expected dump |

No document had the excluded field, and PostgreSQL kept all 500 of its values. The validator refused a write of it. During the second wave the first one's old tables stayed closed,
and its collections took writes.

## What was wrong

- **The README said that most schema changes halt a table, and the runbook said to stop making them.** Both were out of date.
- **The manual lacked four steps:** how to make the stand-in roles; in which database Atlas's roles are; how to write a second wave's file; and that the route then speaks for that wave alone.
- **`CREATE TABLE … (LIKE parent)` fails after a cutover,** because the fence revokes `SELECT`. That is the usual first half of attaching a partition. The revocation is what stops `COPY … TO`, so it stays, and the manual gives the two ways that work.
- **`status` advised a second copy that was not needed.** Between a change and its being followed, the rehearsal failed with "copy the table again". The advice now says to wait, and to copy only a table that is halted.

## What was left

[A later trial](two-waves-under-plain-drivers.md) took up `LIKE` and changes during a copy.

- For about 5 s after a followed change, `Retrying` shows errors of the connections that were replaced, such as `closed pool`.
- When a table's columns and indexes change together, `history` names only the columns.
- No change was made during a first copy, which takes seconds at this size. A column that is dropped, renamed or added with a default then makes its table start again.
- Neither RDS nor Atlas was used.

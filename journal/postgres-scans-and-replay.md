# Scanning PostgreSQL, and writing back to it

Figures are PostgreSQL 18 with rows of about 300 B in memory, on a shared VM under heavy load.

## Key ranges against page ranges

One connection, 500,000 rows, nothing decoded, two runs, in thousands of rows a second (the benchmark is in commit 31cef0e):

| Rows on disk | By key | By page (`ctid`) |
|---|---|---|
| In key order | 697, 657 | 765, 841 |
| Shuffled | 320, 314 | 780, 762 |

Pages are 1.2 to 2.4 times faster, and would be more so on a table larger than memory. They were still not taken. With no
long snapshot, an update can move a row from a page not yet read to one already read. The log covers that only if the update
carries the whole row, and one with an unchanged large value does not. A `VACUUM FULL` moves every row with nothing in the log.
Key ranges have neither hole, and one connection is faster than the target takes rows.

Both were then run through the connector under traffic (commit 84d7e1f, since removed): a shuffled table, writers paced to 20,000 updates
a second with 30% on 10 keys, in turn, on a machine loaded far past its cores. A row is lost if no chunk has it and the log has it only in part.

| Rows | By | Thousand rows/s | Rows in no chunk | Lost |
|---|---|---|---|---|
| 1 M of 300 B | Key | 88, 122, 131 | 0, 0, 0 | 0, 0, 0 |
| | Page | 369, 473, 228 | 1,822, 1,411, 2,534 | 0, 0, 0 |
| 30,000 of 15 KB | Key | 6.8, 11.4, 14.0 | 0, 0, 0 | 0, 0, 0 |
| | Page | 8.4, 11.0, 11.6 | 68, 5, 21 | **68, 5, 21** |

The whole scan gave 737 and 814 k rows/s at 1.4 µs of our CPU a row, of which 0.8 µs is the driver and the socket.
Rows of 15 KB gave 26 and 30 k rows/s.

A later profile gave 0.8 to 0.9 µs for a narrow row and 19 µs for a wide one, an eighth of the copy's own CPU. The server sends 8 KB
at a time, so resting between reads was tried, as for the log. It gave 0.9 to 1.0 and 19 to 21 µs in two pairs of runs, and was dropped.

SQL limits rows, not bytes. A scan asks for as many rows as should fit, going by the last ones it saw, and stops keeping them
when the chunk is full. If 4 MB more follow, it hangs up. The planner is held to the key's index by session settings, so
stale statistics cannot turn each chunk into a sort of the table.

## Delete and insert against upsert

For 5,000 random keys the server took 43 ms to delete and 20 ms to insert new rows, against 55 ms to upsert. The upsert is a little
cheaper, but it fails on a swap of unique values and cannot set an identity column, so it would be a second path beside the first.
Replay deletes every key and inserts every row. In batches of 2,000, four lanes gave 127 k rows/s and eight gave 205 k.
The aim was 250 k, and more lanes would cost more connections.

That test was of one batch into full pages. Over 600 batches of 500 random keys, in three alternating runs on a loaded machine, a row took
27, 36 and 32 µs to delete and insert, and 17, 21 and 19 µs to upsert. So a table is now upserted unless its old rows must go first: for a
second unique constraint, an identity outside the key, a foreign key's old values, every version, or a rule, beside which the server refuses `ON CONFLICT`.

Three things need more than the statement:

- The server rounds and trims without complaint. Columns whose type can do that are returned and compared.
- The replica role also turns off the check of deferrable unique constraints, which is a trigger. A query does it instead.
- `max(id)` on 900 tables, some with no index on the column, has no place in a pause. Each batch records the extremes that it
  wrote, and going live moves only those sequences.

# PostgreSQL's grants change before the pause, and commit with the fence

**Problem.** With 900 tables granted to 50 users, or with 12 partitions each and 5 users, the dry run passed and every cutover held writes for 2.5 s and was given up.
Closing revokes `SELECT` and `INSERT` and leaves a placeholder, because `COPY … TO` meets no guard. On the 11,700 tables and partitions that took 6.3 s, and opening 8.4 s.
An opening cannot be given up, so a rollback would have paused for that long.

All times are from PostgreSQL 18 on four cores of a busy machine.

| Option | Verdict |
|---|---|
| Revoke after the target has opened | `COPY … TO` would read stale rows for seconds |
| Revoke `USAGE` on the schema meanwhile | Closes the tables that are not migrating, and turns the error into "does not exist" |
| Lock the tables meanwhile | Ends with the holder's connection |
| Move the grants to a stand-in role beforehand, and revoke one membership | Needs `CREATEROLE`, changes a live side's rights and its dumps, and cannot stand in for `PUBLIC` |
| **One statement for all of a table's grantees** | Built. A table's row in the catalog is written once. By itself: closing 6.3 s to 3.8, opening 8.4 s to 3.3, one run each. Not enough |
| **Do it all before the pause, in a transaction that stays open** | Built. The fence's move joins that transaction and commits it |

The first four fell on those grounds and were not built.

Nobody sees the open transaction's changes, so the grants and the fence still change at one instant. The move still looks for whatever is left, such as a partition that was made since.
If the transaction is lost, or another control node carries the switch out, the move does all the work as before. So safety does not rest on it.

The transaction holds the tables' rows in the catalog, so a `GRANT` or a `TRUNCATE` would wait for it. It looks for such a waiter every 100 ms and gives way, and the server ends it after 1.5 s without a look.
It does not give way to autovacuum, which among thousands of tables is always at one of them.

Three smaller things were in the pause too:

- Finding the grants took each access list apart. Equal lists are now taken apart once: 358 ms to 143 on the 11,700.
- The freeze's second stage looked for unguarded tables again: 82 ms to 11.
- The freeze redefines a function, which changed the catalogs' version, so every table was described again. The version now leaves that function and the fence's event triggers out.

| Pause, ms, two switches each way | Cutover | Rollback |
|---|---|---|
| 900 tables, 50 grantees | 170, 191 | 170, 155 |
| 900 tables of 12 partitions, 5 grantees | 588, 700 | 240, 299 |

**What still grows.** Within the pause nothing is written for each table, but the catalogs are read to prove that no guard is missing and no grant is new: about 40 µs for each table or partition.
Only event triggers could spare that, and not every setup has them. A cutover and its dry run time those reads first, and refuse if they alone would outlast the pause.

**Cost.** The command takes the seconds that the pause no longer does, and clears the switch a second time afterwards. A dry run writes the catalog rows and undoes them.

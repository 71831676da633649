# The promises after the faster copy: no lost write and no wrong answer

**Tried by** a tester (a model) who wrote none of the changes.

## Question

In one day the copy's last range got an end, old rows stopped waiting for replay, new rows became plain inserts, noted keys were read beside their lane, the sweep's second look was put off,
the reader learned to go on when a standby stops decoding, and PostgreSQL's guards came to share one function. Do the [guarantees](../docs/guarantees.md) still hold when nodes fail under load?

## Method

The drill ran with new seeds on PostgreSQL with a standby and two shards of three members, and on the built-in engines. The additions below are scratch code, and are not in the suite.

- **Aimed faults.** Hooks stop a node at a chunk, a parted load, a staged insert, a rename, a landing, a re-read or a second look, and the drill strikes there. Those builds stage tables from 2,500 rows. In three runs each batch of replay also slept 1.5 s, so that chunks were parted by age.
- **More tables.** There were 109 or 113, with hot keys, wide updates and values stored out of line. Four had a writer at the largest key, who appends, deletes the last row, puts it back and updates it. Every row of both sides was compared with the calls' answers, by plain drivers.
- **Real sizes.** One run had an unchanged program and two tables of 1.1 million rows. Only one fault fell in its copy, since the killed member took 93 s to count as healthy.

| Promise | Checks of the record |
|---|---|
| A saved write arrives, in its key's order, and survives both switches | Exact counters, balances, stored order, equal sides |
| No stale read, and serializable transactions | Linearizable, strictly serializable |
| A pause of at most 5 s, and no accepted write dropped | Write pause, application's wait, refused writes, true refusals |
| One side serves | Direct calls that ignore the route |
| Every mismatched key is reported, and no other | Drift found, no false drift |

## Results

| Seed | Pair | Build | Calls | Faults | Switches made | Longest pause | Failed checks |
|---|---|---|---|---|---|---|---|
| 9102 | Real | 8fb445ee | 14,421 | 16 | 8 of 10 | 2.3 s | Progress, by the tester's mistake |
| 9111 | Real, aimed | 8fb445ee | 7,390 | 14 | 9 of 10 | 2.6 s | Progress and drift found, by the tester's mistake |
| 9112 | Real, aimed, with a planted bug | 6d7e0183 | 5,564 | 12 | 1 of 1 | 1.3 s | No false drift, as it should |
| 9101 | Built-in | 6d7e0183 | 48,882 | 77 | 12 of 12 | 2.0 s | None |
| 9113 | Real, 2.3 million rows | cbdb1a66 | 6,682 | 5 | 8 of 8 | 2.3 s | None |
| 9114 | Real, aimed | 3eb7063f | 9,377 | 18 | 3 of 4 | 0.9 s | None |
| 9121 | Real, aimed | 6dcf65c2 | 10,113 | 20 | 9 of 13 | 13.8 s | None |
| 9122 | Built-in | 6dcf65c2 | 38,283 | 68 | 11 of 11 | 1.4 s | None |

The last two came after the last fixes. The pause of 13.8 s was a frozen primary of the live MongoDB in a rollback. The twin, which is in no migration, waited 13.9 s, so the drill excuses it. It is over the 5 s all the same.

In seed 9102 the drill waited for a planted loss in a program that had no hook to plant it. In seed 9111 a hook was left armed, and held the last full sweep. Seeds 9101 and 9122 were each begun twice, because the added code first crashed on the built-in pair.

Two more scratch tests ran on unchanged programs.

- **Growing tables.** A staged and a direct table had rows inserted at and beyond the largest key, and rows with long values moved across it, during a capped copy. One run crashed PostgreSQL, killed the workers and promoted the standby. The other put MongoDB back to an earlier disk, and killed the standby and the workers. The sides were equal after 6,082 and 6,868 writes.
- **Warm sessions.** 78 sessions with generic plans, half of them in open transactions, used tables, partitions, a view and functions through four cutovers. They were the owner, a member of `pg_write_all_data` and a superuser under `SET ROLE`, on the primary and a standby. All 936 statements after a cutover were refused, and every acknowledged insert was on MongoDB.
  In a first run, without `hot_standby_feedback`, the standby had been behind for 5 s at one cutover, and served 54 reads after it. That is a [stated limit](../docs/limits.md#what-the-databases-do-by-themselves).

## The checks can fail

| Planted bug | What showed it |
|---|---|
| The copy drops one key in 97 | The plain comparison found 325 rows. The first sweep, under kills at its second looks, reported exactly those |
| Replay drops 110 writes, and every worker is then killed | The plain comparison found 110. The cutover was refused, and all were reported within 4.4 s |
| The last range ends 300 keys early | The growing tables never got ready, over drift |
| The shared guard never says that it is due | 18 writes passed the fence |

The first ran while the sweep still trailed the copy, which has since been taken out.

## Two rollbacks

| Case | Runs | Time of the command |
|---|---|---|
| One shard or all of MongoDB is killed under transfers | 6 | 0.4 to 6.0 s |
| The same on the built-in pair | 6 | 0.3 to 3.7 s |
| A rollback as soon as the cutover returns, under the drill's load | 10 | 1.4 to 2.7 s |
| The same in `realdb --shards 2 --scale 0.1 --writes 5000 regret`, which reached about 3,000 writes a second | 2 | 1.8 and 2.1 s |

The first two are `TestRollbackWithoutMongoDB` and `TestRollbackWithoutTheDocumentStore` with `-dead-targets 6`. No transfer was torn, and each acknowledged one was stored or listed as stranded. The test times the command, and then sees the gateways' transfers reach the source. Its plain driver pays only on MongoDB.
The machine was shared, with a load average of 30 to 150. Nothing here was run at the peak's rate.

# The gateway joined two clients' transactions, and a new row got a deleted row's excluded value

**Found by** the tester of the core (a model).

**How it showed.** A sharded MongoDB was live, with a shard key outside the primary key. One client deleted a row, and another inserted its key 5 ms later. After the rollback, 143 of 301 new rows had the deleted row's excluded value, and `verify --full` was clean.

**Cause.** The gateway runs a group of transactions as one MongoDB transaction. In the log, a delete and an insert of one key in one transaction look like a change of shard key, which keeps the row. A table with `every_version` lost the deletion in the same way.

**Fix.** On a sharded MongoDB, a transaction that writes a key which an earlier one of its group deletes starts the next group, if the table has an excluded column or `every_version`. The shard key is not asked, since a collection can be resharded. The tester's script then gave 0 of 302.

**Test.** `TestLogShowsADeleteThatAnotherTransactionOfTheCallFollowsWithAnInsert`.

**Cost.** One more commit each time that such a key is deleted and written again within one call. Its tester (a model) had 256 clients delete and insert one key, on a busy machine.
444 transactions ended in 7 s, where 11,120 had. Payments on another table waited behind them for 5 s, and 3 of 18 were refused as `unavailable`. With an excluded column it was 620 against 4,898.
The fix stays, since the bug gave one row's secret to another in silence. Splitting only under a planned shard key outside the primary key would bring that back after a reshard.

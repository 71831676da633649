# A gateway transaction that wrote saw half of a driver's payment on PostgreSQL

**Found by** the tester of clients' records (a model).

**How it showed.** A driver inserted both legs of a payment in one transaction. Beside it, 18% of the gateway's `[get leg 1, add, get leg 2]` saw one leg. With deletes, 207 of 996 payments were left with one leg. A trigger's inserts did the same, and so did a row that a driver deleted and inserted again.

**Cause.** A transaction that writes has a snapshot for each statement, and locks the rows that it reads. A key with no row is locked only against the gateway.

**Fix.** After its last op, such a transaction looks again at each key that it could not lock. If another transaction has given one a row, it runs again. A row of its own triggers is known by its `xmin`.

**Not chosen.** `REPEATABLE READ`, whose snapshot would be from before the wait for the gateway's locks, and so allow write skew.

**Failed attempt.** Locking each deleted row first. That needs the right to update, which would have refused deletes that work today.

**Tests.** `TestTransactionThatWritesSeesNoHalfOfADriversPayment`, `TestTransactionDeletesNoHalfOfADriversPayment`, and `TestRowThatATransactionsOwnTriggerInsertsIsNoRival` for what must go on working.

**What its tester (a model) found.** The second look took the login's own role, so a session that begins in a group's role was told `forbidden`. It now takes the session's default (`TestSecondLookKeepsTheRoleThatTheSessionBeganWith`).
And I had left out the look for a lone op. A lone `delete` of a row that drivers kept replacing passed for a soft delete, 92 times in 200, as it had before (`TestDeleteOfARowThatDriversKeepReplacingIsNotDropped`).

**Cost.** One more round trip if a `get` beside a write finds no row, and one more statement for a `delete` that is not the last op. Beside two drivers that replaced the row without a pause, 39 transactions ended in 4 s, where about 500 had, most of them wrong.

**Later.** Three holes in the second look were closed: [keys that have no row to lock](keys-that-have-no-row-to-lock.md).

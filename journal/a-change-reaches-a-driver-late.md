# A new rule or default does not reach a driver at once

Such DDL [now waits or fails](ddl-waits-for-the-live-side.md). What follows still holds for `$inc`, and for a session that sets `tidemark.late_rules`. **Found by** the review of the manual's limits (a model).

| While MongoDB is live | Why it stays |
|---|---|
| A check that has just been added lets a driver's row through | PostgreSQL commits the `ALTER` before anyone else hears of it, and a validator changes only once the collection's open transactions have ended. An event trigger that waited for that would hold the table's lock against the way back |
| A field that is left out stands for the default from before a change | A document does not show when it was inserted. Filling the old value in first would still give it to each insert until that pass has ended, which for a large table is hours. |
| `$inc` misses a new column's default, once the file or `waive` has accepted that default | [No validator can tell it from a `$set`](what-a-document-cannot-say.md). To withhold the field until the filling ends would refuse the inserts of an application that has done as it was asked, and would not help a later insert that lacks it |

A driver that inserted every 50 ms got 12 rows past a new check, the first 15 ms after the `ALTER`. An upsert with `$inc` and one with `$set` left the same entry in the oplog.

**Tried, and dropped.** A live target took a new default after a pass that rewrote each document which lacks the field, as [for a lost scale](a-number-lost-its-zeros.md). It ran on 10,000 documents, beside a driver that inserted behind the pass.
All 232 of those inserts read `old` and later `new`, while PostgreSQL kept `old`. The rewritten documents changed too, for a reason that was not found, so 10,232 keys blocked the rollback. The change took 9 s to follow.

**Test.** `TestDriverMeetsTheRulesAndDefaultsThatTheSourceHasNow` is expected to fail on each.

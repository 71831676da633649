# A new rule or default does not reach a driver at once

This bug is open. **Found by** the review of the manual's limits (a model).

| While MongoDB is live | Why it stays |
|---|---|
| A check that has just been added lets a driver's row through | PostgreSQL commits the `ALTER` before anyone else hears of it, and a validator changes only once the collection's open transactions have ended. An event trigger that waited for that would hold the table's lock against the way back |
| A field that is left out stands for the default from before a change | A document does not show when it was inserted. Filling the old value in first would still give it to each insert until that pass has ended, which for a large table is hours. That was not built |
| `$inc` misses a new column's default, once the file or `waive` has accepted that default | [No validator can tell it from a `$set`](what-a-document-cannot-say.md). To withhold the field until the filling ends would refuse the inserts of an application that has done as it was asked, and would not help a later insert that lacks it |

**Test.** `TestDriverMeetsTheRulesAndDefaultsThatTheSourceHasNow` is expected to fail on each.

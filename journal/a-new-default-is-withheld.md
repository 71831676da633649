# An increment missed the default of a column that was added after the cutover

**Found by** the developers, as the rest of [an earlier bug](an-increment-of-an-omitted-default.md).

**How it showed.** `ALTER TABLE acct ADD credit int DEFAULT 100` ran while MongoDB was live. The running application inserted a document without the field, and `$inc` by 1 left 1.

**Cause.** An insert that has `credit: 1`, and that `$inc` after an insert that lacks the field, leave the same document. So a validator can refuse the second only if it refuses one of the two inserts.

**Fix.** It refuses the one that no running program makes. The plan follows the column and marks it `Withheld`: no document is filled in, the gateway leaves the default out of what it writes, and both refuse any value but null.
The error names `tidemark waive TABLE.COLUMN`, which accepts the risk and has the field filled in. `finish` waits for that. A rollback ends it with no waiver, and after the next cutover the validator requires the field.

| Other way | Why not |
|---|---|
| Require the field | One `ALTER TABLE` would have every insert of the running application refused |
| Fill each insert in from the way back | An `$inc` right after the insert comes first |
| Fill in, and allow only the default | An increment by the default passes, and a version column has both at 1 |
| Keep the column out of the plan | The catalog forgets what old rows got when a widening rewrites the table |

**Tests.** `TestIncrementCountsOnTheDefaultOfAColumnAddedAfterTheCutover`, `TestDefaultAddedAfterTheCutoverNeedsNoWaiverAfterARollback`.

**Cost.** Such a column takes one more command before it can be written, through the gateway too. Until then a query on MongoDB does not see its default.
It is not withheld in a migration that an earlier release began, nor from drivers in an `every_version` table whose replay cannot bypass the validator.

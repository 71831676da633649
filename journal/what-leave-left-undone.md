# `leave` wiped a last copy, and took the table from the gateway

**Found by** the tester who followed the journal's leads, and the tester of the operator's tools (models).

| How it showed | Cause | Fix |
|---|---|---|
| PostgreSQL had silently lost a page of rows, and `leave` wiped their only copy | It kept only the rows that a sweep had found to differ | It makes `recopy`'s comparison first |
| After `leave` the gateway answered `unknown_table`, even after `abort` | The gateway knows only the plan's tables | The plan lists the table beside those of aborted migrations, which the gateway serves from the source |

**Why not rename the copy,** which takes no time. An operator may take a table out so that the target does not hold it.

**Cost.** With the source live, `leave` reads the table on both sides under the throttle before it returns.

**Test.** `TestTableThatLeavesALiveSourceKeepsItsRowsItsGatewayAndTheWriteBlock`.

# The gateway erased fields that its plan did not know

**Found by** the tester of schema changes (a model). A gateway was paused while a dropped column was added again and filled. It woke, and its updates of another column erased the new values.
Any update through a gateway also erased the field of a column that was dropped after the cutover, which is promised to stay.

**Cause.** The gateway replaces a document with the row that its own plan makes of it, and the fence named no revision.

**Fix.** MongoDB [refuses an old plan](a-deposed-leaders-edit.md), and the gateway holds the transaction until it has the new one. A write carries over the fields of dropped columns. Only a delete removes them.

**Tests.** `TestWorkUnderAnOldPlan/ServesNoTransaction` and `TestGatewayTransactions/KeepTheFieldOfADroppedColumn`.

**Cost.** A gateway that cannot reach the control nodes stops serving MongoDB at the next change to a table. While a table has such fields, a `put` reads its document first.

**A restore does not bring the old plan back,** as a later reading (by a model) had suspected. A restored MongoDB has the revision of its backup, but the leader raises it within seconds, and `recopy --accept-loss` does before it returns.
A gateway that was paused across a new column, the restore and that command was refused, in a paused migration too. One that follows the route had the new shape as the command returned, on either live side.

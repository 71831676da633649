# A restore of MongoDB brought back a table that had left

**Found by** the tester of the operator's tools (a model).

**How it showed.** MongoDB was put back to a backup from before a `leave`. Once it was live, plain drivers read that table's old values there, and their writes reached no live side. `verify --full` and `finish` exited 0.

**Cause.** `leave` wipes or closes the collection once. The new copy after a restore covers only planned tables, so the old collection passed for the application's own.

**Fix.** MongoDB's own record goes back with it, and then still counts the collection among the migration's. Every 3 s the leader has such a collection put away behind a refusing view, by the code that `leave` uses. It does so during a halt too.

To do this in the new copy alone would have left a live side serving the table until the operator's `recopy`.

**Cost.** Two reads of MongoDB every 3 s, once a table has left. The restored side serves the table until that look, as it does all that it holds.

**Test.** `TestTargetThatIsRestoredToBeforeALeaveDoesNotServeThatTable`.

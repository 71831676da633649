# The view of a table that had left blocked every cutover

**Found by** the tester of the operator's tools (a model). It came with the fix that closes such a table again after a restore.

**How it showed.** A standby MongoDB was restored to before a `leave`, and another table then got a column. Every cutover was refused with the view's own error.

**Cause.** A cutover asks whether each departed table's collection is empty, and the view refuses every read.

**Fix.** The view counts as empty.

**Test.** `TestTargetThatIsRestoredToBeforeALeaveDoesNotServeThatTable`.

**Cost.** One listing of the collections before a switch, if a table has left.

# A new leader left the closing of a restored source half done

**Suspected by** the tester of [an earlier fix](a-restore-between-waves.md) (a model), from the code.

**How it showed.** In a later wave the source went back to before the first, and the leader was killed while it waited for a moved table's lock. That table stayed open for good.
Between waves, the closing failed after the fence had moved, and the leader changed. The table never got its policy, the publication stayed, and the history said nothing.

**Cause.** Both times the next leader found the earlier wave's fence, and took it for proof that the work was done. Only the old leader's memory said otherwise.

**Fix.** The closing asks [which tables are open](a-moved-table-restored-unfit.md), whatever the fence. Between waves the leader stores that it is closing the source before it begins, and any leader goes on until that is done.

**Tests.** `TestRestoredSourceIsClosedWholeThoughTheLeaderChanges` and `TestClosingOfARestoredSourceIsFinishedByTheNextLeader`.
The first also kills the leader at a table of the running wave. That passed before the fix too: the keeper of a closed side fences what an interrupted preparation has left out.

**Cost.** Two writes to the control state for each such restore.

# A worker on the old plan completed a stub

**Found by** the design review (a model). After a column was added in mid-copy, 407 documents lacked it until the sweep caught them.

**Cause.** Replay under the new plan left a stub with the new column. A worker that had yet to hear of that plan completed it with the columns that it knew.

**Fix.** Replay's first write under a plan [shuts out the earlier ones](a-deposed-leaders-edit.md), loads too.

**Test.** `TestWorkUnderAnOldPlan/CompletesNoStub`.

**Cost.** A load that is under way during a revision is made again.

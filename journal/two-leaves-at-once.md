# Two leaves at once emptied a migration

**Found by** the lead developer (a model), from a tester's lead that such commands gave a false error.

**How it showed.** With MongoDB live and two tables left, `leave` was run for each at the same moment. Both exited 0, and the migration ran on with no table. One after the other, the second is refused.

**Cause.** `leave` made its checks, and only then waited for the switch or the leave before it. So it acted on a plan that it had not checked.

**Fix.** It waits first. That also keeps a cutover from coming between its steps while the source is live.

**Cost.** A switch waits for a `leave` that is under way, which compares the table's copies if the source is live.

**Test.** `TestLeavesAtOnceEndAsIfOneCameAfterTheOther`. The lead's false error did not show in it.

# `recopy` overwrote rows that the live side had lost unnoticed

**Found by** the developers, who had written it down as a limit.

**How it showed.** A row left the live side with nothing in the log, while the migration was paused or halted and so had no sweep. After `recopy` it was on neither side, and was not kept.

**Cause.** `recopy` kept only the rows of keys that were on record as drift.

**Fix.** Its job first reads the standby, looks up each row on the live side, and keeps those that differ (`drift/differing.go`). It does so once the lanes run, so that a write in flight can be told apart:
a row that replay has changed by the time it has caught up is not kept. Where every value is meant to differ, as after a change of type, only the keys are compared. A second `recopy` inherits what the first had yet to do.

**Not chosen.** Comparing within the command, which would then last as long as a sweep. A sweep by the workers, whose verdicts would count against `max_mismatches` after any long halt.

**Tests.** `TestRecopyKeepsARowThatTheLiveSideLostUnnoticed` and the three that follow it.

**Cost.** One more reading of both sides, by one control node, before the copy begins. Rows that a halt left out of date are kept too, and at 512 MiB the job stops until `--accept-loss` names the table.

**What is left.** A copy that nobody asked for, as after a rewrite of the table or a loss on the standby, still keeps only the known drift. It must not stop for lack of room, and after a detached partition most rows rightly differ.
A row of over 24 MiB as JSON is passed over. Excluded columns have [an entry of their own](recopy-deleted-excluded-values.md).

**What the tester of this fix (a model) found.** Under a new definition the old documents fit no row, so only their keys were kept. A scan now gives such a document whole, which `TestRecopyOfAChangedTableKeepsOnlyTheRowsThatAreGone` requires.
The reading also ignored the brake and `pause`. It now takes a worker's share of the budget and stops in a pause. `TestRecopysComparisonObeysTheBrakeAndThePause` shows both.

**Later.** Large rows are [kept in parts](what-the-record-of-foreign-writes-missed.md). The copy that nobody asked for was looked at again, and nothing was built. It follows a truncation, a detached partition or a restored standby, where the live side rightly lacks rows.
Keeping those would store what the application has deleted, and stopping at 512 MiB would halt a healthy migration. A row that the live side lost with nothing in its log, since the scrub last passed, cannot be told from them.

`TestCopyAfterARewriteKeepsARowThatTheLiveSideLostUnnoticed` forces that loss, and is expected to fail. A rewrite is the one cause after which the keys should be equal, so the job could compare them first.
That needs the cause in the revision, an end to the comparison at 512 MiB that does not halt, and a second reading before every such copy. It was not built.

**Since then** the copy that nobody asked for [compares first too](an-unasked-copy-erased-a-last-copy.md).

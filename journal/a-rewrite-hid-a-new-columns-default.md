# Rows that were replayed just after `ADD COLUMN` got null

**Found by** a model that reviewed the code.

**How it showed.** With MongoDB live, one deploy added a column with a default, dropped that default, and widened another column. The rows that replay wrote in the next seconds had null, where their documents stood for the default.

**Cause.** Replay waited for the plan only if the catalog showed that the new column had filled the old rows. A rewrite erases that record.

**Fix.** Replay writes no row to a table that has a column which its plan lacks, whatever the catalog says of its default.

**Not explained.** `TestColumnsAddedUnderWritesToTheTargetLeaveNoDrift` once failed in CI with no widening. In work that was never released, replay read a table's version after its columns, which would explain it.
This code reads the version first, and `TestColumnAddedWhileReplayReadsTheRulesHoldsReplay` now holds it to that.

**Cost.** After any `ADD COLUMN` the way back waits for the leader's next look, up to about 3 s. It used to go on past a column with no default.

**Test.** `TestReplayWritesNoRowWithoutANewColumn`.

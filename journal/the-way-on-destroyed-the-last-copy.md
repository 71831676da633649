# The way on destroyed the last copy

**Found by** the testers of the operator's tools and of PostgreSQL, and the trial of public bug reports (models).

**How it showed.** After a loss or silent damage on the live side, the advised `repair` or `recopy` erased the standby's rows, which were the only ones.

**Cause.** Both take the live side as right. On PostgreSQL and MongoDB nothing can tell whether it is.

**Fix.** The leader reads the standby's row of each mismatched key and stores it in etcd before it asks the lane to repair that key. `tidemark kept` prints them.
Between the two, only replay or a foreign write can change the row, and neither is then a last copy. `recopy` keeps the known drift likewise.
It refuses, until `--accept-loss` names the side or the table, after a live side's loss, over known damage, over a collection that was dropped or is empty,
and over a live table that was made again and is too large to keep (32 MiB). Both commands first check the live side's fences and history.

A collection beside the set-aside documents would have served one direction of one pair. The sealed record of foreign writes already served all.

**A wrong first try.** It asked for acceptance after any truncation if the source had rows. The simulator truncated the standby and replayed a row into it.
The halt now says which side was emptied.

**Tests.** `test/realdb/kept_test.go` and `last_copy_test.go`. The tests that recopy after a restore now expect the refusal first.

**Cost.** `repair` reads each row once more, and stops at 512 MiB of kept rows until they are discarded.
Damage that no sweep has found yet has [an entry of its own](a-recopy-over-damage-nobody-had-found.md).

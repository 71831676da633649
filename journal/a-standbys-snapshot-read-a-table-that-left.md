# An old snapshot on a standby read a table that had left

**Found by** a reading of the fix to `leave` (by a model), and then shown on a real server.

**How it showed.** A report on a hot standby took its snapshot while replay was behind. After `leave` it read that table without an acknowledged write.

**Cause.** A table that leaves loses its read guard, and old snapshots were ended only on the primary.

**Fix.** The leader ends them on each standby that it can reach, once that has replayed the leaving, as it does after a rollback.

**What is left.** The second or so until it has, and [a standby out of reach](sessions-that-tidemark-cannot-end.md).

**Cost.** One small query in each look at the fence.

**Test.** `TestSnapshotOnAStandbyFromBeforeATableLeftIsEnded`.

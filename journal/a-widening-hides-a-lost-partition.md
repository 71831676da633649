# A widening hides a dropped or truncated partition (open)

**Found by** the tester of the core (a model).

**How it shows.** One deployment drops a partition and widens an integer. The table is not copied again. Its sweep reports the stale documents, and the migration waits for `repair`. Nothing is lost.

**Cause.** A widening rewrites every partition, so the table's revision, which is one digest, changes anyway. The sweep after it [deletes nothing](sweeps-that-repaired-unasked.md).

**Considered, and not built.** Letting that sweep delete would again destroy the only copy of a row that PostgreSQL has lost. A digest of the lost partitions alone, stored in the plan, would show a drop. It would not show a truncation, which changes a partition's file just as the rewrite does.

**Test.** `TestPartitionThatIsDroppedBesideAWideningLeavesTheTarget` is expected to fail, and then follows the way on.

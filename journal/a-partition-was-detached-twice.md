# A partition's second detachment went unseen

**Found by** the tester of the core (a model).

**How it showed.** A partition that had been detached was attached, written and detached again between two looks at the catalog. Replay brought its 50 rows and nothing removed them. `verify` was clean, and the cutover served them.

**Cause.** A table's revision named each lost partition, so it was the same after the second loss as after the first.

**Fix.** Before a new revision is planned, each lost partition is given the log's present position. A write to it that commits later proves that it came back, and the log's reader counts that. The count is part of the revision.
A count of zero is left out, so the revisions that v0.3.0 stored stay the same. The upgrade gives a position to the partitions that are already lost.

**Not chosen.** The version of the partition's catalog row: any later change to the detached table would copy its former table again. The position of its last write: a reader that is behind would change the revision after the new copy has begun.

**Tests.** `TestEachLossOfAPartitionChangesTheRevision` and `TestUpgradeKeepsTheRevisionOfATableThatLostAPartition`.

**Cost.** Two columns in format 4 of the state. If the log is read only after a return has been seen and copied, the table is copied once more.

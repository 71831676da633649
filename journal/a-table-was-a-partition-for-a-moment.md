# A table that was a partition for a moment lost its writes

**Found by** the tester of the core (a model).

**How it showed.** A deploy attached one migrated table to another as a partition, and was undone before the leader looked. The 20 writes in between were missing after the cutover, and `verify` and `finish` exited 0.

**Cause.** Meanwhile the log gave its rows under the parent. The parent was copied again for its lost partition. Nothing marked the table itself, whose catalog entry was as planned.

**Fix.** The log describes a partition before its first row. If that is a planned table, the reader reports it as changed, and it is copied again.

A tester of this fix (a model) lost the writes of a table that is itself partitioned, since the log describes only the leaf. The leaf is now looked up among the plan's partitions too.

**Cost.** That copy.

**Test.** `TestTableThatIsAPartitionForAMomentLosesNoWrite`.

# An attached partition's rows were never copied

**Found by** the tester of PostgreSQL (a model).

**How it showed.** One transaction made a table, loaded 500 rows and attached it as a partition. An `ALTER` of that partition was then rolled back, or PostgreSQL crashed.
After the cutover MongoDB had 1 of 501 rows, and `verify` and `finish` exited 0. A crash after the partition had been followed halted its table instead.

**Cause.** A partition that was made with `PARTITION OF` has all its rows in the log, and an attached one does not. The two were told apart by the `cmin` of their columns' rows in the catalog.
That field is shared with `cmax`, so an update that is rolled back overwrites it, and recovery does not restore it.

**Fix.** The plan lists each table's partitions by OID (`record.Part`), and takes another only in the step that queues a sweep of the table. It no longer matters how the partition was made.
Only one that has no page yet needs no sweep. A plan of an earlier release has no list, so each of its partitioned tables is swept once at the upgrade, before any switch or `finish`.

**A mistake on the way.** Each new partition now revises the plan, and a revision noted every partition as one that has held rows. Dropping an unused one would then have had its table copied again. Only those with pages are noted now.

**The tester of the fix (a model) found another.** MongoDB stored the number of each such revision, so a backup of the control nodes from before any new partition counted as behind, which ends the way back. A gateway that was cut off from them stopped serving, too.
The sides now do not hear of a revision that changes only what the proof covers (`TestControlBackupFromBeforeANewPartitionKeepsTheWayBack`).

**Cost.** A new `PARTITION OF` revises the plan. If it is written before the leader's next look, or later dropped unused, its table is swept, and no switch runs meanwhile.
If it takes over 64 MiB in that time, it counts as a large attached one. These sweeps add missing rows, and report any other difference where they used to overwrite it.

**Tests.** `TestRowsOfAnAttachedPartitionComeOverWhateverFollows`, `TestPartitionThatNeverHadARowComesAndGoesWithNoCopy` and `TestRowsThatAnEarlierReleaseNeverReadAreFoundAtTheUpgrade`.

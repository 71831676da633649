# A widening hid a dropped partition, and a truncated one

**Found by** the tester of the core (a model).

**How it showed.** One deployment dropped a partition and widened an integer. The table was not copied again. Its sweep reported the stale documents, and the migration waited for `repair`. Nothing was lost.

**Cause.** A widening rewrites every partition, so the table's revision, which is one digest, changes anyway. The sweep after it [deletes nothing](sweeps-that-repaired-unasked.md).

**Fix.** The plan keeps a second digest, of the unlogged changes that no rewrite makes: partitions that were dropped or detached, and gaps in the publication.
If that changes beside a widening, the table is copied again, or halts after a cutover, as it does with no widening. Letting the sweep delete would again destroy the only copy of a row that PostgreSQL has lost.

**Test.** `TestPartitionThatIsDroppedBesideAWideningLeavesTheTarget`, in which a later plain widening still needs no copy.

**Cost.** One more field for each table in the plan. A plan from an earlier release gains it at the first check of the schema.

**A truncation** changes a partition's file just as the rewrite does, and a publication through the root leaves it out of the log. It stayed hidden until the fence's trigger came to [note it](a-vacuumed-partition-halts.md).
The note is in the second digest too. `TestPartitionThatIsTruncatedBesideAWideningLeavesTheTarget` covers that. A partition that is so new as to have no trigger is still missed, and its documents are reported.

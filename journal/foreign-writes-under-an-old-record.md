# After the control nodes' disks were put back, the application's writes went on record as foreign

**Found by** a developer who ran the tests on real databases with the leader's periodic checks slowed down (a model).

**How it showed.** The control nodes were restored to before a cutover. The migration halted as it should, but `finish`, its way on, was refused over "1 foreign write".
That was the application's own write to the live target, and the refusal advised making it there again.

**Cause.** A worker began to watch the target, which the old record has as the standby, before the leader had compared its record with the fences.

**Fix.** The leader makes that comparison before it records a term's first foreign write, and takes no report while its record is behind.

**Test.** `TestRecordThatIsBehindTakesNoWriteOfTheApplicationForForeign`. It holds a lock that slows the comparison.

**Cost.** A term's first foreign write is recorded later by one look at the fences: up to 5 s if a side does not answer. The log keeps it meanwhile.

## Under the record of an earlier migration

**Suspected by** a developer (a model), from the code.

**Cause.** It takes both sides to show that they are in a later migration. With the source silent, the target's answer that it knew nothing of this one counted as the comparison.

**First try.** With only the source silent, nothing went on record: the leader took the target for lost, and stopped the watch, just before the worker's report was taken. A target that is slow to show its fence turns that race around.

**Fix.** The comparison counts only once a side has shown a fence of the record's migration.

**Test.** `TestRecordOfAnEarlierMigrationTakesNoWriteOfTheApplicationForForeign`.

**Cost.** None. The log keeps a foreign write until then.

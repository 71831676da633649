# After the control nodes' disks were put back, the application's writes went on record as foreign

**Found by** a developer who ran the tests on real databases with the leader's periodic checks slowed down (a model).

**How it showed.** The control nodes were restored to before a cutover. The migration halted as it should, but `finish`, its way on, was refused over "1 foreign write".
That was the application's own write to the live target, and the refusal advised making it there again.

**Cause.** A worker began to watch the target, which the old record has as the standby, before the leader had compared its record with the fences.

**Fix.** The leader makes that comparison before it records a term's first foreign write, and takes no report while its record is behind.
If the record is of an earlier migration, both sides must answer for that to show. While one does not, such writes can still go on record, and `dismiss` clears them.

**Test.** `TestRecordThatIsBehindTakesNoWriteOfTheApplicationForForeign`. It holds a lock that slows the comparison.

**Cost.** A term's first foreign write is recorded later by one look at the fences: up to 5 s if a side does not answer. The log keeps it meanwhile.

# After an upgrade in mid-wave, the cutover opened an aborted copy

**Found by** the tester of the operator's tools (a model). [The first fix](aborted-copy-opens-with-next-wave.md) had left this case.

**How it showed.** v0.3.0 tried every table, aborted, and started a wave of one. After an upgrade, that wave's cutover opened the other table's copy.
It served stale rows and took an insert that reached nothing.

**Cause.** Only the start of a wave listed what an abort had left, and v0.3.0 stores no such list.

**Fix.** When a standby's state first gets a revision of the plan, which no state of v0.3.0 has, the collections that it fences and that are not in the plan are listed as left.

**Test.** `TestAbortedCopyStaysClosed`, its case `InAWaveThatAnEarlierReleaseBegan`.

**Not covered.** A copy that v0.3.0 itself has opened, by a cutover before the upgrade. By then it cannot be told from the collection of a table that was dropped while the application goes on using it.
The tester of this fix (a model) showed that a rollback closes such a copy, and the next cutover opens it again: `TestAbortedCopyStaysClosedInAWaveThatAnEarlierReleaseCutOver`, expected to fail.
Listing it as left at that rollback was not built. It would also shut the application out of a dropped table's collection, and let a later wave wipe what was written there.

**Cost.** As for the first fix.

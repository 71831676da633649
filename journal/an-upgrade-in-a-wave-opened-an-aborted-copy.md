# After an upgrade in mid-wave, the cutover opened an aborted copy

**Found by** the tester of the operator's tools (a model). [The first fix](aborted-copy-opens-with-next-wave.md) had left this case.

**How it showed.** v0.3.0 tried every table, aborted, and started a wave of one. After an upgrade, that wave's cutover opened the other table's copy.
It served stale rows and took an insert that reached nothing.

**Cause.** Only the start of a wave listed what an abort had left, and v0.3.0 stores no such list.

**Fix.** When a standby's state first gets a revision of the plan, which no state of v0.3.0 has, the collections that it fences and that are not in the plan are listed as left.

**Test.** `TestAbortedCopyStaysClosed`, its case `InAWaveThatAnEarlierReleaseBegan`.

**Not covered.** A copy that v0.3.0 itself has opened, by a cutover before the upgrade.
The tester of this fix (a model) showed that a rollback closes such a copy, and the next cutover opens it again: `TestAbortedCopyStaysClosedInAWaveThatAnEarlierReleaseCutOver`, expected to fail.

**Closing it at the upgrade was built and undone.** A validator told such a copy from a dropped table's collection, and the application's role was spelled out for each other collection.
The tester of that change (a model) showed that the live MongoDB then refused inserts into any new collection, which it had taken before the upgrade. MongoDB cannot deny one collection to a role that covers the database.
It does the same beside any aborted copy that is kept closed, which is the price of that: `TestInsertMakesACollectionBesideAnAbortedCopy` is expected to fail.

**Cost.** As for the first fix.

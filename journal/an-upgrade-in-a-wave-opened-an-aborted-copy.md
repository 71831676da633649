# After an upgrade in mid-wave, the cutover opened an aborted copy

**Found by** the tester of the operator's tools (a model). [The first fix](aborted-copy-opens-with-next-wave.md) had left this case.

**How it showed.** v0.3.0 tried every table, aborted, and started a wave of one. After an upgrade, that wave's cutover opened the other table's copy.
It served stale rows and took an insert that reached nothing.

**Cause.** Only the start of a wave listed what an abort had left, and v0.3.0 stores no such list.

**Fix.** When a standby's state first gets a revision of the plan, which no state of v0.3.0 has, the collections that it fences and that are not in the plan are listed as left.

**Test.** `TestAbortedCopyStaysClosed`, its case `InAWaveThatAnEarlierReleaseBegan`.

**What the tester of this fix (a model) found.** A copy that v0.3.0 itself had opened, by a cutover before the upgrade, stayed open, and opened again at each cutover.
It had seemed impossible to tell it from the collection of a table that was dropped while the application goes on using it. The validator tells them apart: v0.3.0 gives one to each collection at a cutover and leaves it on a dropped table's, and an abort removes it.

So a live side's state gets the list too, of the collections outside the plan that exist and have no validator. The keeper then spells out each opening that inherits a whole role, granting before it revokes, so the wave's own collections stay open throughout.
What the application wrote to such a copy is nowhere else. Its own wave therefore refuses it as not empty, where it wipes any other aborted copy.

Tests: `TestAbortedCopyStaysClosedInAWaveThatAnEarlierReleaseCutOver`, `TestCollectionOfATableThatWasDroppedUnderAnEarlierReleaseStaysOpen`.

**Cost.** As for the first fix. A collection that was dropped and made again under such a name before the upgrade has no validator, and is closed too.

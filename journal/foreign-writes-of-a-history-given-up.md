# A standby row store that is put back to a history that was given up shows false foreign writes

**Found by** a tester (a model), once, and reproduced on the real programs by a developer (a model). [It has since been dealt with](what-the-record-of-foreign-writes-missed.md).

**How it shows.** A live row store is restored, and the loss accepted. After a cutover it is put back to a later backup of the history that was given up, whose log is the longer one.
The migration halts for the standby's loss, and `recopy` mends it. But the writes in that log past the watch's last position go on record as foreign, though the store was live when it took them.
They block `finish` until `dismiss`. No row is wrong, and `recopy` keeps the rows that it removes. With a shorter log, or a history that forked while the store stood by, nothing is listed.

**Cause.** Before a reset, the standby's log is searched from where its watch stopped. That position has no epoch, so it is taken for one of the other history.

| Considered | Why it was not built |
|---|---|
| No search of a standby that has lost data | A restored standby is open until Tidemark reaches it, so the end of that log may have a true foreign write. A false entry is the lesser harm |
| A search from the restore on | Nothing in the log tells a restore from a restart |

**Test.** `TestStandbyFromAHistoryThatWasGivenUpHasNoForeignWrites`, which is expected to fail.

A second wave beside a restore was tried on the same programs, and showed no fault: the source put back to before the first wave's cutover, while live and while standing by, and the live target put back to before the second wave.

# A change during the copy was followed, and never mended

**Found by** the tester of the core (a model).

**How it showed.** While another table was still being copied, a partition was attached to one table and a column of another was converted. `history` said that both were followed. The 150 keys were then reported as drift, and waited for `repair`.

**Cause.** The sweep that mends began at once. A sweep's tasks are dropped while their table is being copied or edited, since another sweep follows that. But that one mends nothing.

**Fix.** A sweep that mends waits until no copy or edit has its tables.

**Test.** `TestTableThatChangesWhileAnotherIsCopiedIsMended`.

**Cost.** None that was measured.

**What is left.** From reading: the sweep after the copy runs beside it, so it can report such keys until they are mended. A shard's copy that begins in the middle of the mending still drops its tasks, and the keys are reported.

**Still open.** The tester of the last fixes (a model) found two cases in which the mend comes too late, and the migration halts until `recopy`. Nothing is lost.

- The converted column also gets a unique index. The copy's last step builds it over the old values and fails, while the mend waits for the copy. The message blames the source's rows, and does not name `recopy`. `TestColumnThatIsConvertedAndMadeUniqueDuringACopyHaltsNothing` is expected to fail.
- More rows are converted than `max_mismatches`. The sweep after the copy reports them first, and the halt stops the mend. It was seen with 20,000 rows and a limit of 1,000. It has no test, since the two sweeps race.

No fix was tried. A copy could leave a table whose mend is pending out of its index build and its sweep.

**Since then** both halts have been [fixed](a-conversion-during-a-copy-halted-it.md).

# A skipped deletion moved a sequence into imported rows, and locked tables stopped the way back

**Found by** two testers of the fix of [a halted table's keys](halted-keys-and-a-cast-default.md) (models).

## The sequence

**How it showed.** A table had rows that were imported far ahead of its sequence. The application deleted one on MongoDB during a halt or a `recopy`. After a rollback the sequence went on from that key, and inserts failed as duplicates.

**Cause.** A deleted key counts as given out unless the source still has its row. Three paths asked when the row was already gone:

| Path | Fix |
|---|---|
| A feed that starts again reads from its last proven position, and counted deletions that its lanes had applied. A reset did so for the lanes that were ahead | Deletions that their lane's stored cursor has passed are left out |
| The sweep counted the noted keys after it had deleted their rows | Nothing is counted late. A halted table is described as it now is, and counted at once |
| With excluded columns, a noted key was deleted once more where neither side had it. This one is older | That repair is left out |

**Test.** `TestSkippedDeletionOfAnImportedRowMovesNoSequence`. Before, both its sequences gave 1000011.

## The locks

**How it showed.** Four halted tables were locked on PostgreSQL, and had rows deleted. Replay of the other tables stood still until the locks ended.

**Cause.** Each table was given 10 s in turn, within the 25 s of one try, so no try ended.

**Fix.** A halted table's lock is not waited for, and all halted tables share the 10 s for any other delay. The tester's worst lag went from 45 s to 0.2 s.

**Test.** `TestHaltedTablesThatAreLockedHoldUpNoOther`.

**Cost.** A batch with skipped deletions reads the cursors, and takes a few statements for each halted table.

## Still open

The keys of rows that are made and deleted while their halted table is locked, or has another key, may be given again. That test is expected to fail at its last step.
The tester of this fix (a model) found the same for a table that is renamed, or that `check` would refuse, since it cannot be described (`TestTableThatIsHaltedAsUnfitGivesOutNoKeyOfADeletedRow`).
The way that was undone had covered those. It stays undone, since it made the application's inserts fail, and v0.3.0 counted no such key.

| Way | Why not |
|---|---|
| Count them when the sweep ends | It was built, and is the second path above |
| Count them when the sweep begins | By reading: a deletion that one feed has noted may be applied by the next before then |
| Note the insertions instead | By reading: the built-in document store's log does not tell an insertion from an update |

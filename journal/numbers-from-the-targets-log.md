# Sequences: count where the numbers are given, and only move forward

## Problem

Five known bugs had two causes. A sequence's marks were made from what replay wrote, and kept by the table that it wrote to. And a rollback had no time to move a sequence safely.

| Bug | Shown by |
|---|---|
| A serial outside the key forgot the number of a row that was soon deleted or renumbered. After 50 was used it gave 2 | `TestSerialOutsideTheKeyGivesOutNoNumberOfAnUnwrittenVersion` |
| A halted table that was locked, renamed, keyed otherwise or unfit gave its deleted rows' keys again | `TestHaltedTablesThatAreLockedHoldUpNoOther`, `TestTableThatIsHaltedAsUnfitGivesOutNoKeyOfADeletedRow` |
| A restored table's sequence jumped to an imported row at 1,000,000,000 | `TestSequenceOfARestoredTableStaysShortOfItsImportedRows` |
| A shared sequence that could be neither locked nor drawn was set, and so moved back past a burst | `TestSequenceThatCanBeNeitherLockedNorDrawnIsNotMovedBack` |
| A sequence that no column explains gave out used values, after a warning | `TestSequenceThatNoColumnOwnsGivesOutNoUsedValue`, `TestEverySequenceThatARollbackCannotMoveIsARisk` |

## Marks from the log

**A batch carries the log's changes beside its writes** (`Batch.Passed`). So the numbers of folded versions and refused rows are marked in the batch's own transaction.
A call of its own before each batch was considered. It costs a round trip, and a lane's former owner could mark an imported number whose row had gone.

**Skipped changes are counted without their table.** The catalogs say which sequence fills a column with no lock on either, and `_tidemark.counters` remembers that for a table that is dropped.
An insert's numbers count as they are. Where the log does not tell, as for an update that comes as a whole row, the table is asked if it can answer at once.
If it cannot, the number counts, since a gap is better than a number given twice. These marks are banded by the number's own size, because reading the sequence would wait for a `DROP TABLE` under way.

A flag for inserts in the built-in store's log was expected, and is not needed: that store's writes all take the path of asking.

**A table that takes a name inherits.** The record has each sequence's last number at the cutover. The new table's sequence passes that and the old table's marks, so its rows need not be read.
That also covers keys that were made and deleted before the table was dropped, which no count of its rows could. Only a column that no forerunner had is still counted from its rows.

Tests: `TestSkippedChangesAreCountedWhateverBecomesOfTheirTable`, `TestTableThatTakesANameGoesOnFromItsForerunnersNumbers`.

## Only forward

`setval` is now called only under the lock. Otherwise the sequence is drawn.

| When to draw a far one | |
|---|---|
| All along, while PostgreSQL stands by | Not built. An application often numbers on the target from far ahead, to keep clear of a live table that shares the sequence. Following it would put that table into the same range, even if no rollback ever came |
| In the seal | Only up to two million steps, about a second of its 2.5 s |
| **When a rollback is asked for, before its pause** | A million at a time, each in its own transaction, with a try for the lock between |

Past a hundred million steps with no lock to be had, the rollback is refused with the statements that end that. A bare `setval` would be safe there unless the session stalled for some twenty seconds, but that rests on a clock.
The ranking of 32 sequences for the locks is gone: each is locked if that is quicker than drawing. Test: `TestSequenceThatCannotBeLockedIsDrawnBeforeTheSeal`.

## What no column explains

The refusal that was [undone](what-only-postgresql-does.md) is back, and is looked for again before each cutover. The search starts from the sequences and not from the functions' text, so one behind two functions is found too.
A free sequence is ordinary, since Hibernate makes one. So it is a takeover, which `init` writes with its duty. A default that hides its number still has to be accepted by hand.
The file got no way to tie a sequence to a column: `OWNED BY` or a default does that, and stays true after the migration.

## Cost, and what is left

- A table with a serial outside its key has every logged version looked at for its number. A batch with skipped changes takes three queries of the catalogs for each table.
- An imported number can still move a sequence forward: if its row is rewritten whole while its table cannot be asked.
  That leaves a gap and no duplicate.
- It also moved when `repair` or `recopy` had to write such a row to PostgreSQL again. To take no marks from those writes would give out used numbers, since after a lost log only they bring the new rows.
  So just after a cutover one index read for each table records the highest 100,000 keys that are ahead of its sequence, and a repair marks none of those (`TestRepairOfAnImportedRowMovesNoSequence`). That covers a rising integer that leads the key.
  Any other column is read once after the cutover, page by page, for a quarter of a second in each rehearsal. If PostgreSQL loses a row before its turn has come, the record lacks it, and [the operator is asked](#a-number-that-only-a-repair-has-brought).
  To have the repair wait for the read would not help, since the row has gone by then. We thought that a repair may write a new row before replay does. It cannot, since it waits until its lane has passed its read.
  So repairs that mark nothing were tried. That ended the gap, and gave a number twice: a collection that is renamed into a table's place brings rows that no entry of the log has (`TestNumbersThatOnlyARepairWritesAreNotGivenAgain`). By reading, so does a document that at first fits no row.
  To mark only after such events would need a complete list of them, and one that is missed costs a duplicate, where today's rule costs a gap.
  To read the columns before the cutover would put a scan of every such table on the live source, and still miss a row that is imported after its page was read.
- A number that only a lost part of the target's log had, and whose row is gone, is known only to the application. A collection's record ids were tried as evidence. They count the inserts, but were the same after a lost insert of 2 as after one of 900, so skipping that many would be a guess.
  So a recopy that meets a lost log needs `--highest` for each sequence (`TestNumberThatOnlyALostLogHadIsNotGivenAgain`). To ask at the rollback would hold that up when it is most wanted.
  The rows that remain are still counted, so a number that is too low gives none of theirs again. All from the sequence to the given number is marked, or the stretch between would pass for the widest gap.

**A seal that ran out of time.** The first version found each table's heir by searching all of `pg_class` for its name, once for every numbered column. With 131 tables on PostgreSQL 15 the rollback was given up in three runs of three (`TestExtremesOfEveryTypeComeBackExactly/15`). It now looks the heir up by its OID, and compares the name.

## A number that only a repair has brought

No record on PostgreSQL can be complete. A backup from before a row was imported lacks both the row and any note of it.

| Design | Outcome |
|---|---|
| The copy and replay note each column's numbers | Not built. It looks at every row of the hot path and reads the sequences as it goes. The notes would have to commit with the cursors on the target, or a crash or a restore loses them |
| The search before the cutover, and replay after it | Not built. It has the same cost in replay, and a scan of the live source |
| The guard refuses an administrator's delete until the table is read | Not built. A restore and a dropped partition pass no guard |
| **Ask when the answer matters** | Built. It needs no list of the ways in which either side can lose or gain a row |

Repairs have marks of their own, which count their numbers. Each rehearsal compares that count with the steps by which those marks take a sequence beyond all others.
If every step is a row's number, it does not matter who gave it, since the sequence must not give it again. Otherwise the rollback is refused until `confirm_numbers` has the last number that was given out. It can take away only a repair's marks.
We had thought that asking would hold up a rollback when it is most wanted. But `status` shows it within seconds of the repair, one statement ends it, and a rollback without the target does not ask.
A table that joins is left out, since that is a healthy migration and all its rows are counted anyway. The search stays, because it spares the question in the common case.

A batch was taken for a repair if it moved no cursor. That missed the repairs which lanes commit together with their log's writes when they meet, so a change now says it itself.
The count can be too high if repairs write one number twice, which could hide as many free numbers.

Test: `TestRowThatIsLostBeforeItsTableIsReadMovesNoSequence`. Its sequence went from 1 to 1,000,000 before.

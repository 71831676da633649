# The sequence of a restored table gave out used keys

**Suspected by** a tester of the operator's tools (a model).

**How it showed.** After a cutover one table of the closed PostgreSQL was dumped and restored, with rows that had been made on MongoDB. After `recopy` and a rollback, inserts failed on those keys.
A restore of the whole server, from its disk or a dump, did no such harm.

**Cause.** A sequence is moved at the rollback, by marks that replay leaves for the numbers it brings. The marks were the old table's, and the new one's rows needed no replay.

**Fix.** A table that joins a closed source is noted as uncounted, and the sweep that brings it over ends by marking the numbers in all its rows. Other tables are not read, since an imported number that is far ahead [must not move a sequence](sequences-and-far-numbers.md).

**Test.** `TestSequenceOfARestoredSourceGivesOutNoUsedKey`.

**Cost.** One more reading of such a table, under the throttle.

**What the next tester (a model) found.** After a restore of the whole server, the keys of rows that had been made and deleted on MongoDB were given out again: their marks had gone back with it, and no sweep sees such a row.
The reset now marks the keys of [the deletions in the log that it gives up](refused-row-inherits-excluded.md). Test: `TestRestoredSourceGivesOutNoKeyOfADeletedRow`. A key that only a lost part of the log had can still be given again.

**Still open.** A later tester (a model) restored a table that had one imported row at 1,000,000,000, and after the rollback its sequence went on from there. No key is given twice.
The rows of a restored table do not say which numbers the target gave out. The old table's marks do, but only since the latest cutover: with a dump from an earlier one, going by them would give out used keys.
A fix would also have to note each sequence's position at the cutover, by table and column name. None was built. `TestSequenceOfARestoredTableStaysShortOfItsImportedRows` is expected to fail.

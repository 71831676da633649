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

**Imported rows.** A later tester (a model) restored a table that had one imported row at 1,000,000,000, and after the rollback its sequence went on from there. No key was given twice.
The rows of a restored table do not say which numbers the target gave out.
Carrying the old table's marks over was considered instead. A table that is loaded from anywhere but its own dump has numbers that no mark covers, and those would be given again.

**Noting the imported numbers was built and undone.** As the source closed, it read the numbers ahead of each sequence from their index, and those left no mark later. The tester of that change (a model) found two harms.
A plain cutover of 150 partitioned tables filled the server's table of locks, and the application's queries failed with 53200. And a restored table with 100,000 sparse numbers blocked the rollback for minutes. Both are worse than a sequence that jumps.

**Marks went to another column.** A reading of this code (by a model) suspected it, and a test showed it. A mark named its column by number, and a dump closes the gaps that dropped columns leave.
After a restore of the whole database, one column's marks moved its neighbour's sequence from 2 to 500. A mark now also has the column's name, which counts once the table has another OID. Test: `TestMarksOfADumpedSourceStayWithTheirColumn`.

**Still open.** An imported number still moves a restored table's sequence. `TestSequenceOfARestoredTableStaysShortOfItsImportedRows` is expected to fail.

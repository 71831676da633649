# A re-read deleted the last copy of a row that the source had lost

**Found by** reading the staged load, as a known issue with no test.

**How it showed.** A row changed while its table was staged, and then vanished from the source with nothing in the log. The re-read of its noted key found no row, and deleted the version that had been loaded.

**Cause.** A note said only that a key had changed.

**Fix.** A page of notes also lists the keys that were deleted. A deletion is noted even if its key has a note, and a later insert takes the key off that list. The batch that settles a note deletes a document only if some page lists its key.
Any other document stays, and the sweep reports it as extra. A page from an earlier release has no list, and counts as before.

A flag on each note would not do: notes are settled in pages, out of order, so an old deletion could win over the insert that followed it. The model shows that each of the three rules is needed.

**What is left.** The model found two orders, each of which needs a lane's batch to act on an earlier stage than its last one did, as a new owner's can until the next barrier. An insert that is passed over then leaves its key listed, so a row that is also lost later is deleted as before. And a stub can be completed to a row that the source never had, which is reported as extra. The setting with lost rows leaves those out.
A change that replay completes from the table, as for a generated column, still takes an absent row for deleted: `TestRowThatIsLostBeforeItsLookupIsNotDeleted`. Leaving such an update out was not built, since its row would keep a unique value that the next change may give to another. Having the server compute the column, as for `every_version`, should work, but needs that table's risks to be checked for all.

**Test.** `TestPlacement/ARereadKeepsWhatTheSourceHasLost`, `TestPlacement/NotesOfAnEarlierReleaseStillDelete`, and the setting "lost rows" of `core/snapshot/loadmodel`.

**Cost.** While a table is staged, one more command in each batch that inserts into it, with an index search for each insert, and one in each batch that settles a deletion. A key that is deleted again and again is noted each time.

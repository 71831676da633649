# A moved collection halted the way back over another

**Found by** the tester of the clients' records (a model).

**How it showed.** `movePrimary` moved one collection while replay was 2 s behind. The migration halted over another, which had `every_version` and had not moved:
MongoDB was said to hold no version of one of its documents. The rollback was refused until `recopy`, which skips those versions.

**Cause.** The documents for a run of events were read for all its collections together. A moved collection has no older snapshots, and its error was taken for that of each.

**Fix.** Each collection's events are read by themselves, from the commit of their own first one. The same mistake was in the reads that tell a delete from a move, and in those that order a moved document's versions.

**Test.** `TestMovedCollectionCostsAnotherNoVersion`.

**Cost.** The same reads, but at a time for each collection. It was not timed.

**Not changed.** If a run has updates of one collection from both before and after its move, all of them count as before it.
Reading on past a lost snapshot was not tried: it would take a read for each commit of a replay that is already behind.

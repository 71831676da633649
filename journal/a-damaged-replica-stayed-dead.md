# A damaged replica stayed dead beside sound peers

**Found by** the tester of the core (a model).

**How it showed.** A replica of the row store's primary exited on a flipped bit in its log. A document replica did on one in `vote`, and another without Pebble's format marker.

**Cause.** The primary had no salvage. A flipped format version passed for a later release's file, and Pebble's error for the marker was not known as damage.

**Fix.** The primary starts again empty once both peers have caught up, as a document replica does. An unknown version is damage if the checksum fits a known one, so a later release's file is still left alone.

**Later.** The tester of that fix (a model) added two cases. A missing MANIFEST now counts as damage. And after a restart of all three, the peers waited for the damaged replica, which waited for their leader.
It now also gives up its files if both are waiting, with logs that end in one term.

**The file `losses`** stopped a node too, and had no checksum, so a flipped bit could also change its ranges. It has one now. A node with peers misses no rows, so it replaces a damaged file by one that reports every range, and its tables are compared.
A lone node still stops, and says what removing the file would mean: nothing else knows which keys it must refuse. `TestNoFlippedBitOfTheRecordHidesALoss` flips each bit.

**Test.** `TestReplicaIsRebuiltWhicheverOfItsFilesIsDamaged`.

**Cost.** None.

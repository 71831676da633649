# A damaged replica stayed dead beside sound peers

**Found by** the tester of the core (a model).

**How it showed.** A replica of the row store's primary exited on a flipped bit in its log. A document replica did on one in `vote`, and another without Pebble's format marker.

**Cause.** The primary had no salvage. A flipped format version passed for a later release's file, and Pebble's error for the marker was not known as damage.

**Fix.** The primary starts again empty once both peers have caught up, as a document replica does. An unknown version is damage if the checksum fits a known one, so a later release's file is still left alone.

**Test.** `TestReplicaIsRebuiltWhicheverOfItsFilesIsDamaged`.

**Cost.** None.

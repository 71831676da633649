# A new row got a deleted row's excluded value while replay was far behind

**Found by** the tester of the core and the connectors (a model).

**How it showed.** A collection was sharded on a field outside `_id`, and replay was paused for longer than the snapshot window. Twenty documents were deleted, and made anew a second later.
After the rollback each had the excluded value of the row before it, under a clean `verify`.

**Cause.** [A move is a delete and an insert](a-move-whose-delete-came-late.md) too. With no snapshot, every delete whose key held a document again was taken for a move's, and left out.

**Fix.** For a table with excluded columns, the scout keeps each key's latest inserts and deletes, with their transactions. It counts the key's documents backwards from the present.
A delete stands if it left none, and the next insert's transaction has no delete of that key. In doubt it is left out as before, since a move that is taken for a delete would erase the only copy.

**Test.** `TestDocumentThatMovesWhileAShardCommitsLate`, its case `IsToldFromANewOnePastTheSnapshots`. It also has moves with either half logged first, and twins, none of which may delete a row.

**What is left.** There is doubt if the key has a twin, is inserted or deleted in the moment of that reading, or has since moved eight times or more.

**Cost.** Past the window, one more read for such deletes, and up to 400 bytes for each of their keys. The scout's events carry their session's id.

# Tidemark's own empty collection blocked the next migration's cutover

**Found by** a tester (a model), as a lead. The fixer (a model) reproduced it.

**How it showed.** A table left, and the migration was cut over, rolled back and aborted. The next one, without that table, was blocked by the risk `shared_database`, and went without the write block.

**Cause.** The record notes which collections it has given to the application, and passes over those that are empty. The next migration began a new record without that note.

**Fix.** The names are carried on. Such a collection counts once it has a document.

**Test.** `TestEmptyCollectionOfATableThatLeftAnAbortedMigrationBlocksNoCutover`.

**Cost.** One more optional field in the record. A migration that is already running has lost the names, so drop the collection there.

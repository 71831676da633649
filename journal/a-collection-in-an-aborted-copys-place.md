# `start` wiped a collection that was made in an aborted copy's place

**Found by** the tester of the operator's tools (a model). v0.3.0 has it too.

**How it showed.** Under `fence: gateway`, the operator aborted a migration and dropped its copy of a table. The application made a collection of that name. The next `start` passed its checks and deleted all 50 documents.

**Cause.** MongoDB's state knew an aborted copy by its name, and only a migration that was under way noticed that one had been dropped.

**Fix.** `abort` notes each collection's UUID. One with another UUID is judged as anyone's: `start` refuses it if it has documents, and no longer advises dropping it.

**Not chosen.** Looking for dropped copies after the end too. That misses one that is made again between two looks, or while the cluster is down.

**Test.** `TestCollectionThatIsMadeInAnAbortedCopysPlaceIsNotWiped`.

**Cost.** An aborted copy that is resharded, or restored from a dump, has to be dropped before the next `start`.

**What is left.** The copies of a migration that v0.3.0 aborted are still known only by name.

# Purged rows were kept as if they had been lost

**Found by** the tester of the core (a model). It came with the fix by which an unasked copy keeps the rows that the live side lacks.

**How it showed.** The application deleted 800,000 rows and ran `VACUUM FULL`. The new copy put the deleted rows among the kept ones, and stood still once their store was full.

**Cause.** Replay passes over every change that a new copy stands in for. So the deleted rows still had their documents when the sides were compared.

**Fix.** Replay passes over no delete while a copy has yet to compare that table.

To put the copy off until replay had caught up was the first idea. Under a purge that goes on, some deletes would always lie between that moment and the decision.

**Cost.** Such a copy waits until replay has made the deletes.

**Test.** `TestCopyAfterARewriteKeepsNoRowThatTheApplicationDeleted`.

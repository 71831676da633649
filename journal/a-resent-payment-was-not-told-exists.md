# A payment that was applied, and sent again, was told that it was not

**Found by** the testers of the built-in engines and of PostgreSQL (both models).

**How it showed.** A payment inserts its id first, so that sending it again gives `exists`. On the document store 16 to 35% of such resends got `not_found`, and on PostgreSQL they got `invalid`, with `applied: no`.
A later op had failed too, because of the first try's own effects.

**Cause.** PostgreSQL is sent all statements at once, and an insert that finds its key taken is no error there, so a later statement's error won. On the document store the first shard to be read won, and in two rounds the deciding shard is not even asked.

**Fix.** On PostgreSQL each statement is judged as its result arrives. On the document store, a transaction across shards that fails an op has its rows read at one moment, and its ops tried on them in order. If none then fails, it is sent again.

Passing each op's index back from the shards was considered. It changes the stored log's outcomes, and still says nothing of a shard that was blocked or not asked.

**Tests.** `TestFirstOpThatFailsNamesTheRefusal` and `TestFirstOpThatFailsNamesTheRefusalAcrossShards`.

**Cost.** One more read for a refused transaction across shards that has two ops which can fail.

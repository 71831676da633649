# Resharding lost rows on the way back, and stalled replay

**Found by** the trial of public bug reports (a model).

**How it showed.** After a cutover a collection was resharded on a field outside `_id`, and that field was updated. The rollback was accepted with 310 of 320 rows. Before a cutover, the same made replay retry for ever.

**Cause.** Such an update is a delete on one shard and an insert on another, in either order. The log put them right only where the *planned* key lay outside `_id`. Nothing looked at the real key.

**Fix.** The way back learns the real key from the catalog when it opens, and from each event's `documentKey` afterwards, so it follows any resharding. A lookup reports two different documents under one `_id` on any collection.
Replay and the copy name documents by the planned key. So on a standby, a key with another field outside `_id` halts replay at the first write that MongoDB refuses, and a cutover is refused. `recopy TABLE` makes the collection again as planned.
An unsharded collection, or a key within `_id`, needs neither.

**Test.** `TestCollectionsThatAreResharded`: both directions, an unsharding beside it, and the way on to a cutover.

**Not chosen.** Looking into every delete on a sharded cluster. It costs a read for each run of events, and past the snapshot window it would drop real deletes that an insert follows.

**Cost.** One catalog query when the log opens and before a cutover. Before MongoDB 8.0.10 the catalog does not tell, so only the way back is covered there.

# Suspected: a delete that goes first undoes a write

**Suspected by** a reading of the code (by a model). On a collection whose shard key lies outside `_id`, a batch sends some deletes ahead of all its other writes.

**It does not happen.** A delete goes first only if it is its key's first write in the batch, so it can only remove what was stored before.

**How it was tried.** `TestOrderAcrossShards` gives 81 keys each sequence of four steps, where a step deletes the key or puts it on one of two shards. The last three are in one batch. Every key ends as its last step says.

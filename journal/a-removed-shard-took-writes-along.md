# A removed shard took its unread writes along

**Found by** the tester of clients' records (a model).

**How it showed.** Replay stopped for a few seconds after a cutover, and a shard was drained and removed meanwhile. `verify` and `rollback` exited 0, and PostgreSQL had none of 50 payments.

**Cause.** The merge read only the shards of the present, and took MongoDB to need five minutes to remove one. It needs three seconds. Documents that move make no events.

**Fix.** When the shards have changed since the place where a stream opens, they are listed as of that place. If one has gone, each collection must still be readable as of that place, which shows that none of it lay there. Otherwise the log is lost, and `recopy` leads on.

**Test.** `TestRemovedShardHaltsOnlyIfItTookUnreadChangesAlong`. It first removes a shard whose changes have been read, which must not halt.

**Left.** A user who may not read `config.shards` gets the router's own stream, and no such check.

**Cost.** A shard that is removed within the proof's lag of giving up its last document halts the migration, though nothing may be lost.

# The next wave's `start` stopped the gateway for a finished wave

**Found by** the tester who checks the record of requests (a model).

**How it showed.** The only control node was killed during the second wave's `start`, on a sharded MongoDB. The gateway answered `switching` for the first wave's table until the node came back.

**Cause.** Once MongoDB's state names a migration, each of the gateway's transactions needs one of its tickets. Those were made last, after `shardCollection`.

**Fix.** The tickets at home are stored before the state, in the same collection by its UUID. The gateway takes one of those until the side is prepared.
Asking for no ticket was not tried: such a transaction could outlast a later barrier.

**Test.** `TestFinishedWaveIsServedWhileTheNextIsHalfPrepared`.

**Cost.** One more insert at `start`. A `start` that fails between it and the state leaves 256 small documents in `_tidemark`, which go with that collection.

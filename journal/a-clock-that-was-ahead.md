# A clock that had been ahead left a shard refusing transfers

**Found by** the tester of the core (a model).

**How it showed.** Clocks ran a day ahead, a transaction across shards was aborted, and the clocks were put right. That shard then refused every such transaction for a day.
A gateway whose clock was 10 minutes behind was refused in the same way.

**Cause.** A shard drops an abort after 10 minutes, and from then on refuses every id with an earlier time. That mark cannot go back, or a dropped abort could commit.

**Fix.** The ids go forward instead. The refusal carries the mark, and the coordinator counts on from there by its monotonic clock. The gateway tries again, as after any passing refusal.
A shard's leader does the same, so that it still drops aborts. Nobody's time passes the latest clock that was heard of.

**Test.** `TestTransfersGoOnOnceAClockIsPutRight`, with and without the sequencer.

**Cost.** One refused try for each gateway and sequencer. A result has one more field, which older programs pass over.

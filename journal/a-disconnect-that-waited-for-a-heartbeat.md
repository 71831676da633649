# Closing a client took 10 s, and refused a cutover

**Found by** a developer (a model).

**How it showed.** Now and then a cutover to sharded MongoDB was refused with "the way back cannot be used: the target: context deadline exceeded".

**Cause.** The look for arbiters opens a client for each shard, says hello and closes it. The driver's `Disconnect` signals each server's monitor and waits for it, whatever the context says. A monitor between two heartbeats misses the signal, and sits out the next, which takes 10 s.

**Fix.** `call.Disconnect` returns when its context ends, and every client is closed by it.

**Wrong guesses.** Slow majorities after an election, or conflicts with a moving chunk. The first plan was to give a switch's checks 15 s, which would have hidden it.

**Test.** `TestNoLookForArbitersOutlastsItsPatience`. Without the fix, 23 of its 600 looks took over 9 s.

# Closing a client took 10 s, and refused a cutover

**How it showed.** Now and then a cutover to sharded MongoDB was refused with "the way back cannot be used: the target: context deadline exceeded". It was seen just after a failover while chunks moved, and once after a router had been cut off.

**Wrong guesses.** A rehearsal waits for a majority several times, and each wait can take 2 s after an election, so its 5 s looked too few. A chunk's move could also have made its transaction conflict again and again.
The first plan was to give a switch's checks 15 s. That would have hidden the fault.

**The cause.** A build that dumped its goroutines when a rehearsal passed 2.5 s ran `TestShardedTargetWithMovingChunksAndAFailover` three times. Of 69 rehearsals, 66 took under 1.2 s and three took 10 to 11 s.
All three were in the driver's `Disconnect`. The look for arbiters opens a client for each shard, says hello and closes it. `Disconnect` tells each server's monitor to stop by a send that does not block, and then waits for it, whatever the context says.
A monitor that is just between two heartbeats misses the signal, and sits out the next, which the server holds for 10 s. A client that lives for one command is closed at about that moment. No failover is needed.

**The fix.** `call.Disconnect` returns when its context ends, which for that look is after 1 s. The routers' own clients are closed the same way.
`TestNoLookForArbitersOutlastsItsPatience` makes 2,000 looks at a healthy set of three. Before the fix 29 took over 9 s, and after it none.

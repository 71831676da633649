# Two limits that were looked at again, and stay

**A replica that restarts waits for both peers.** No safe fix exists. Let A and B have acknowledged an entry that C lacks. B is down, and A comes back with a disk from before that entry.
A and C are a majority, and nothing that they hold differs from a history in which the entry was never written. If they served, it would be lost.
`TestLostDiskCannotOutvoteAnEntry` shows that loss with the wait turned off.

**The repeated sweep of a busy database can take over 10 minutes.** The brake's floor is 1 MiB/s, and a higher one would break the promise on production's latency instead.
`check` warned only if the unhindered period was too long. It now also names the period at the floor, which is no fix: `TestAPeriodThatOnlyTheBrakeMakesTooLongIsNamed`.

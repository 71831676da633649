# A log of the first release passed for holding another store's commit

**Found by** the developers (models), who had written it down as a limit.

**How it showed.** A document shard with another store's disk, whose log was longer and written by release 0.1.0, accepted a gateway's mark as its own.

**Cause.** That release's entries have no epoch, and an entry with no epoch matched any mark. The argument was that a healthy upgraded replica looks the same.

**Fix.** It does not. All nodes are stopped for an upgrade, and a mark is taken only at or after a later leader's first entry, which every replica applies with its epoch.
So a mark with an epoch never names an entry of that release in its own log. An entry with no epoch now lacks such a mark, unless the shard has dropped its oldest epochs.

**Test.** `TestLongerLogOfTheFirstReleaseLacksAnotherStoresMark`, which also shows that the upgraded log holds its own marks.

**Later.** A mark older than a shard's latest 1,024 epochs also counted as held. Earlier epochs now go to a key space of their own, and `TestAMarkOlderThanEveryKnownEpochIsHeld` has another store's mark too.
Those that v0.5.0 or earlier has dropped cannot be had back.

**Cost.** 17 bytes on disk for each epoch, of which an election makes two.

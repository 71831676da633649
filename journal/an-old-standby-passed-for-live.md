# A standby with an old disk passed for the live side

**Found by** the tester of the core (a model).

**How it showed.** The standby shard came back with a disk from before a table had joined, while the source was down for 3 s. With no switch ever made, a gateway sent thousands of inserts to the target, and they were lost.

**Cause.** A gateway whose side refuses tries a read on the other, and took an answer for proof that it is live. A shard fences only the collections that it knows.

**Fix.** The gateway also reads that shard's fence.

**Not chosen.** Having the shard fence every collection. It forgets those of a finished wave, and so could not tell them from one that it has missed.

**Test.** `TestStandbyShardFromBeforeATableJoinedIsNotTakenForLive`.

**Cost.** One more call when a gateway finds the new side before the control nodes have told it.

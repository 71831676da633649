# A document shard held any number of waiting reads

**Found by** the developers (models), by reading. No run had filled a shard that way.

**Cause.** A read waits for the shard's log, and nothing counted those that did.

**Fix.** A shard holds 2,048 calls or 64 MiB of keys, as a storage node does. It refuses further reads as unavailable, and the gateway tries them again.

**Test.** `TestReadsPastTheQueueAreTurnedAway`, on a log that does not run.

**Cost.** Two atomic additions for each call.

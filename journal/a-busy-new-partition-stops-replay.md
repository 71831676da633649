# A long load of a new partition stops replay once another table changes

**Found by** the tester of the core and the connectors (a model). v0.3.0 has it too.

**How it showed.** A new partition was loaded in one long transaction, and a column was added to another table. Replay stood still until the load committed. `status` named the transaction, and nothing was lost.

**Cause.** Each revision of the plan first put every new partition under the fence, which waits for its writers.

**Fix.** While PostgreSQL is live, a revision passes over a table that lacks only the guards of some partitions. It still notes those partitions, so that their loss would show.
The next rehearsal adds the guards, or else the freeze does. So a switch still waits for such a load.

**Test.** `TestChangeOfOneTableIsFollowedWhileAnothersNewPartitionIsLoaded`.

**Cost.** One more query for each revision.

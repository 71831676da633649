# A long load of a new partition stops replay once another table changes

This bug is still open. **Found by** the tester of the core and the connectors (a model). v0.3.0 has it too.

**How it showed.** A new partition was loaded in one long transaction, and a column was added to another table. Replay stood still until the load committed. `status` named the transaction, and nothing was lost.

**Cause.** Each revision of the plan first puts every new partition under the fence, which waits for its writers.

**Fix.** None was built. It needs a revision that enlists only the tables that it changes, while a switch still enlists them all.

**Test,** expected to fail: `TestChangeOfOneTableIsFollowedWhileAnothersNewPartitionIsLoaded`.

# A member that had run alone was never reached again

**Found by** the developers (models), whose test was then moved to another port.

**How it showed.** A set's only member ran as a standalone on its own port, as for maintenance. No node reached MongoDB again until it was restarted.

**Cause.** The driver drops a server that answers outside its set, and only another member can tell of it again.

**Fix.** After a failed heartbeat, the driver gets no connection to a member until a client of its own has seen that member in a set. Making a new client in its place would have meant passing it to every holder of a collection.

**Cost.** One more connection and `hello` when a member comes back.

**What is left.** A set that has had an election, and is then initiated again, starts at a lower term. The driver takes its primary for a deposed one until the node restarts.
A new client would reach it, but would also trust a primary that really is deposed. `TestSetWhoseTermHasGoneBackIsReachedAgain` is expected to fail.

**Test.** `TestMemberThatHasRunAloneIsReachedAgain`. The rig of `TestReplicaSetThatIsInitiatedAgainHaltsUntilARecopy` is back on the member's own port.

# A member that had run alone was never reached again

**Found by** the developers (models), whose test was then moved to another port.

**How it showed.** A set's only member ran as a standalone on its own port, as for maintenance. No node reached MongoDB again until it was restarted.

**Cause.** The driver drops a server that answers outside its set, and only another member can tell of it again.

**Fix.** After a failed heartbeat, the driver gets no connection to a member until a client of its own has seen that member in a set. Making a new client in its place would have meant passing it to every holder of a collection.

**Cost.** One more connection and `hello` when a member comes back.

**A lower term.** A set that has had an election, and is then initiated again, starts at a lower term. The driver took its primary for a deposed one until the node restarted.
We had held that a cure would also trust a primary that really is deposed. But such a primary cannot have a majority store a write. So Tidemark sends it a no-op, and if that is stored gives the client a new view of the servers.
The set must still name a majority of its former members, since one that was made of a minority may run beside the real one. Such a set still needs a restart of the nodes.
The view is replaced through an option that the driver calls internal, so check it at each upgrade of the driver. Tests: `TestSetWhoseTermHasGoneBackIsReachedAgain` and `TestEarlierTermIsTrustedOnlyWithAMajorityOfTheSameMembers`.

**Test.** `TestMemberThatHasRunAloneIsReachedAgain`. The rig of `TestReplicaSetThatIsInitiatedAgainHaltsUntilARecopy` is back on the member's own port.

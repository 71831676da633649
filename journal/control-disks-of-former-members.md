# Control disks of former members gave no leader

**Found by** the tester of the core (a model).

**How it showed.** One control node was killed as it restarted, and another came back with an old disk. No node ever led. One of five restores of all three disks ended so too.

**Cause.** Each restart makes a node a new member of etcd. With no quorum the nodes start from their disks in turn, but a former member's disk cannot join, and neither could an empty one. Backups that are taken by stopping one node after another always have two such disks.

**Fix.** When its turn comes, such a node starts empty under the id that the running node has for it. That node must have no leader, and must have applied as much as the disk holds. Turns go by the longest log, so no waiting disk has more.

**Not chosen.** Keeping the restarting node's disk until it has caught up. Its member has been removed by then, so that disk could not join either.

**The fix made another hang likelier,** as its tester (a model) found. If the other two restarted while a node was joining, that one knew a leader and no members, and both good disks waited for it.
A node that has not joined, and has seen no other with a leader for 4 s, now stops its member and waits for its turn again: `TestControlNodesLeadThoughTwoRestartAsTheThirdJoins`, which can only aim at that moment.

**What is left.** If the kill also falls between the removal of the old member and the addition of the new, the node has no id to start under. That is from reading, and was not forced.

**Test.** `TestControlNodesLeadFromOneGoodDiskBesideThoseOfFormerMembers`.

**Cost.** After a stop of all three, the second node starts only once the first has applied its log.

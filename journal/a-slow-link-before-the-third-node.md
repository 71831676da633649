# A test slowed a link before the third control node was back

**Found by** the suite. `TestControlNodesAnswerWhileOneOfThemIsSlow` got no route for a minute, in one run.

**Cause.** It restarts all three nodes, and waited only for the one whose link it then slows. By the logs, the third had yet to be taken in again. So every decision needed the slow node, as with two faults at once.

The first guess was that an earlier "bootstrap failed" had ended the third node. That start is tried again, and it was the test that killed the node.

**Fix.** The test waits for all three before it slows a link. Its delays and limits are as they were.

**The node could not rejoin beside so slow a peer,** which was a bug of its own. It waited for the other two to replace it, and with 1.5 s between them they elect no leader, or keep one that answers too late.

- If they have had no leader for 5 s, it now starts from its own disk, provided that it or the other node holds all that each may have acknowledged. So an old disk elects no leader that lacks a committed entry.
- If they have one, each try at a replacement gets twice as long, up to 16 s. That alone failed in three runs of five: etcd refused to join through a node that had yet to apply the replacement. So the node now waits for both. Four runs of four then passed, one of them half a minute later than the others, for a cause that was not looked into. The suite does not force this case.

`TestControlNodeRejoinsBesideASlowOne` failed before, and `TestOldDiskHelpsToElectNoLeaderThatLacksAnAcknowledgedEntry` has the rule. A replacement costs one more read. A node with an empty or outdated disk still needs the other two to have a leader.

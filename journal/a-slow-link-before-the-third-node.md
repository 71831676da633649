# A test slowed a link before the third control node was back

**Found by** the suite. `TestControlNodesAnswerWhileOneOfThemIsSlow` got no route for a minute, in one run.

**Cause.** It restarts all three nodes, and waited only for the one whose link it then slows. By the logs, the third had yet to be taken in again. So every decision needed the slow node, as with two faults at once.

The first guess was that an earlier "bootstrap failed" had ended the third node. That start is tried again, and it was the test that killed the node.

**Fix.** The test waits for all three before it slows a link. Its delays and limits are as they were. A node still cannot rejoin while one of the other two is that slow.

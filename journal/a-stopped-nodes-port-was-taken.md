# A test lost the port of a node that it had stopped

**Found by** a run of the suite, where `TestClusterWithoutATokenResumesWithOne` failed with "address already in use".

**Cause.** `up --detach` gives up the locks on its ports when it exits. From then on only a listening node kept another test from choosing its port.
Two tests reserved their ports themselves. Every other test that kills or restarts a node did not.

**Fix.** Both helpers that start a cluster for a test hold its ports until the test ends.

**Test.** `TestPortsOfAClusterThatIsDownStayLocked`.

**Cost.** None.

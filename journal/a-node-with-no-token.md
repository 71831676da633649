# A node with neither a token nor credentials served every local user

**Found by** a reading of the docs' caveats (by a model).

**How it showed.** `tidemark node` with neither logged a warning, and answered every caller on loopback.

**Cause.** Nodes from before the token were allowed to go on as they were.

**Fix.** Such a node does not start, and says what to give it.

**Test.** `TestANodeWithNeitherTokenNorCredentialsDoesNotStart`. `TestClusterWithoutATokenResumesWithOne` now runs its tokenless control nodes within the test's process.

**Cost.** A cluster that was started by hand without a token needs one, and so do its clients.

**Still open.** The token travels in clear, so whoever takes the port of a node that is down learns it: `TestWhoeverTakesADeadNodesPortLearnsNoToken`. `Authorization: Bearer` over plain HTTP is the documented API, and a caller such as curl cannot make a server prove anything before it sends that. Only TLS closes the gap, and credentials give that on loopback too.

# A node with neither a token nor credentials served every local user

**Found by** a reading of the docs' caveats (by a model).

**How it showed.** `tidemark node` with neither logged a warning, and answered every caller on loopback.

**Cause.** Nodes from before the token were allowed to go on as they were.

**Fix.** Such a node does not start, and says what to give it.

**Test.** `TestANodeWithNeitherTokenNorCredentialsDoesNotStart`. `TestClusterWithoutATokenResumesWithOne` now runs its tokenless control nodes within the test's process.

**Cost.** A cluster that was started by hand without a token needs one, and so do its clients.

**What stayed open at first.** The token travelled in clear, so whoever took the port of a node that was down learned it: `TestWhoeverTakesADeadNodesPortLearnsNoToken`. `Authorization: Bearer` over plain HTTP is the documented API, and a caller such as curl cannot make a server prove anything before it sends that. Only TLS closes the gap, and credentials give that on loopback too.

**What was built, and taken out.** Every port also took TLS under a key derived from the token, told apart by the first byte, and the commands, the nodes and the Go client sent the token only within that. The test above then passed.
But no such caller can reach a node of the last release (`first record does not look like a TLS handshake`), which an application with the new client must do until the upgrade, and a caller that falls back to clear gives the token to anyone who refuses TLS.
A wrong token also no longer gave the Go client the documented `unauthorized`. Leaving applications in clear leaves the leak, since they dial a dead gateway's port as eagerly as a node does.

**Two more ways were weighed, and not built.** Both would leave released programs working.

| Way | Why not |
|---|---|
| A caller looks up which user owns the listening port before it sends the token | It cannot know whose the port should be. A command or an application that runs as another user than the nodes works today, and would be refused. Released clients and curl would go on sending |
| `up` holds each node's port while the node is down | It does nothing for nodes that are started by hand, or after `down`, when an application still dials and the token is still good |

**Put back.** A right answer outranks calling an earlier release's nodes, so the TLS was built again. Each port takes TLS under the token's key beside calls in clear, and our own callers use only TLS. The two objections were met thus:

- There is no fallback to clear. A caller that must reach an earlier node, or go through an HTTP proxy, says so with `TIDEMARK_TOKEN_IN_CLEAR`. The upgrade tests do, and the test of the leak uses it to show that its squatter can overhear.
- A wrong token gives `unauthorized` again. For gRPC the check is made when the token would be attached to a call, and not in the handshake, whose failure reads as a node that is down and is retried for seconds.

A challenge with no encryption was weighed, to spare the data path: the server proves the token by a hash of a nonce. A squatter can relay that to a live node, unless the hash covers both ends' addresses, which breaks every forwarded port and would be a protocol of our own.
curl and browsers still send the token in clear, which is in the limits.

**A tester's find (a model).** `TIDEMARK_TOKEN_IN_CLEAR=0` and `=false` sent the token in clear, since any value counted. Now only a true one does: `TestTokenIsSentInClearOnlyIfTheVariableSaysYes`.

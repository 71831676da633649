# The page gave the token to whoever had a dead node's port

**Found by** a reader of the manual (a model).

**How it showed.** An open page reloads itself. Once another local user listened on a dead control node's port, that user got the token, which allows everything.

**Cause.** The address that `up` printed had the token as its password, and a browser sends that in clear.

**Fix.** It now has a password that is derived from the token, and opens only the page. An address with the token still works.

**What is left.** That user can still read the page, and curl sends whatever it is given. No server can protect what a client sends to another, but by a certificate that the client trusts, which is what credentials are.

**Cost.** None.

**Test.** `TestPageGivesItsTokenToNoOtherServerOnADeadNodesPort`. Only its last step, on reading the page, is expected to fail.

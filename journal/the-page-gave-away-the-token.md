# The page gave the token to whoever had a dead node's port

**Found by** a reader of the manual (a model).

**How it showed.** An open page reloads itself. Once another local user listened on a dead control node's port, that user got the token, which allows everything.

**Cause.** The address that `up` printed had the token as its password, and a browser sends that in clear.

**Fix.** It now has a password that is derived from the token, and opens only the page. An address with the token still works.

**That user could still read the page,** and curl sends whatever it is given. No server can protect what a client sends to another, so the port must never be another's.

- Each node binds a socket to every HTTP port of its cluster, and does not listen on it. With `SO_REUSEPORT`, Linux lets only the same user bind beside it. A call of a dead node is still refused at once, which a shared listening socket would not have done.
- That socket needs `SO_REUSEADDR` to bind beside an earlier run's closed connections, and must then drop it, or anyone could listen.
- While every node is down nothing holds the ports, so each `up` makes a new token. One that the operator wrote is kept. So is an earlier release's, which the applications of a migration under way have.

The ports are in a file in each node's directory. A flag would have kept an earlier program from starting with the same command.

**Cost.** One socket for each port in each process. Other systems than Linux get only the new token. Nodes that all died, and are started one by one without `up`, keep the old one.

**Test.** `TestPageGivesItsTokenToNoOtherServerOnADeadNodesPort` failed before.

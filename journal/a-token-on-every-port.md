# A local cluster asks for one token on every port

**Problem.** Without TLS credentials a cluster trusted loopback. Any user of the machine could read every table through the
gateway, with the rights of Tidemark's database user, and could run `cutover`. The databases themselves would have asked for a password.

| Option | Why not, or why |
|---|---|
| Mutual TLS by default | `curl` and a browser would need certificates before the first request, and the built-in engines would pay for encryption on loopback |
| Unix sockets | The page and `curl` examples need ports, and `cluster.json` promises URLs |
| The peer's user id, from the kernel | It works for TCP on Linux only, and shuts out an application that rightly runs as another user |
| **A bearer token** | One header. The gRPC servers check it before they read a call's body |

Nodes get the token as a file, since every user can read a command line. The page takes it as a password. A cookie was the
first idea, but a browser sends a cookie to every port of a host, and so to another user's server.

## The embedded etcd

Its peer port takes raft messages from anyone, and etcd has no hook for a header. It can check certificates. So each control
node derives one Ed25519 key from the token, and the members use TLS with a certificate that is its own authority.

That changes the peers' URLs to `https`, and etcd dials the URLs that it has stored. Changing them through etcd needs a quorum,
which three members that can no longer reach each other lack. So a member rewrites them on its disk before it starts.

The first version of this crashed 2 of 12 upgraded clusters at their second start, with "failed to update; member unknown". A node
that rejoins sometimes asked to be added while its old member was still there. etcd logs such a request and then rejects it, because
the URL is taken. A new member that replayed the log from its start still had the `http` URL at that point, accepted the request,
and so came to another membership than the rest. Nodes now refuse that request before it reaches the log: 0 of 12 crashed.

# `Unauthorized` proves nothing about a write that the driver sent twice

A `$inc` commits and its reply is lost. The driver sends it again, as retryable writes do by default. MongoDB checks rights before it looks up the earlier try, so after a freeze the answer is `Unauthorized`.
The manual called that error not applied, and an application that followed it applied the write on both sides.

No fence made of roles can change that answer: a user who may send the retry may also send a new write. Waiting for retries before the freeze has no bound, since a driver may notice the loss minutes later.
So the rule changed. The error means not applied in a transaction, whose commit needs no rights and tells the truth when it is sent again, and for one command with `retryWrites=false`. Anywhere else it is unknown.

The test reads the table out of the manual. It loses a reply, takes the fence through each number of steps, and only then cuts the connection. With the old rule in the table it fails at the freeze, on both topologies.
The example and the gateway needed no change: through six switches behind a proxy that loses replies, each applied every write once.

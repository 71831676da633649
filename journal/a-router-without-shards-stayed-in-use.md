# A router that had lost its shards stayed in use

**Found by** the tester of links (a model).

**How it showed.** One of two routers was cut off from the shards. For as long as that lasted a share of the gateway's calls failed after 4 s, and the way back stood still.

**Cause.** Tidemark judged a router by its heartbeats, which it answers by itself.

**Fix.** Once a call has waited 1.5 s at a router, each router is asked something that needs every shard. If another answers, and this one has not 2 s later, its connections are cut and no new one is made until it passes.
Routers are only compared with one another, so a shard that is down costs none its connections.

**Cost.** While a call lasts, as an index build does, one login and one `$currentOp` at each router every 2 s. Two atomic stores for each call.

**Tests.** `TestRouterThatHasLostItsShardsIsLeftOut`, `TestSilentShardCostsNoRouterItsConnections`.

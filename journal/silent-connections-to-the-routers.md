# An opening waited on silent connections to the routers

**Found by** the fault drill, once: payments waited 11 s in a cutover.

**How it showed.** Forced with a proxy that silences every open connection just after the seal, the routers refused the application for over 20 s after the opening.

**Cause.** Tidemark cuts its connections to a server whose heartbeats stop. The clients through which it tells each router of a change of roles lacked that watch.

**Fix.** They have it too.

**Cost.** One more heartbeat from each node to each router, twice a second.

**Test.** `TestOpeningReachesTheRoutersPastSilentConnections`. The drill still applies no limit under this fault.

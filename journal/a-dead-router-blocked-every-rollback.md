# A router that was down for good blocked every rollback

**Found by** a review of the manual (a model), which listed it as a limit.

**How it showed.** With one of the URL's two routers killed, a switch was refused for as long as it stayed down, and the URL cannot change.

**Cause.** A freeze wanted an answer from every listed router, since each remembers its users' rights.

**Fix.** A router is gone once its port refuses connections, and no router but those that answer has reported to the config servers for a minute. The freeze looks at the port again after the roles have closed, in case it has just started.
Silence alone does not count: a router that is cut off goes on serving with old rights.

**Cost.** One more connection to each router in a freeze.

**What is left.**

| Case | Why |
|---|---|
| The router's machine is gone, so nothing refuses the connection | It cannot be told from a cut. Point its name at a host that refuses |
| A router is added, and is not in the URL | It reports only a name of its own choice, to which Tidemark would have to send its password. It must be stopped for a switch |
| Over about 150 roles | Each is dropped by its own command. One role that opened them all would give every user the others' rights. Not forced |
| A transaction stays prepared, in any database | MongoDB does not list what it has written. Not forced |

**Tests.** `TestRollbackGoesOnWithoutARouterThatIsDownForGood`. `TestSwitchGoesOnBesideARouterThatWasAdded` is expected to fail.

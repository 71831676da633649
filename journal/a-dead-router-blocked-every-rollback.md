# A router that was down for good blocked every rollback

**Found by** a review of the manual (a model), which listed it as a limit.

**How it showed.** With one of the URL's two routers killed, a switch was refused for as long as it stayed down, and the URL cannot change.

**Cause.** A freeze wanted an answer from every listed router, since each remembers its users' rights.

**Fix.** A router is gone once its port refuses connections, and no router but those that answer has reported to the config servers for a minute. The freeze looks at the port again after the roles have closed, in case it has just started.
Silence alone does not count: a router that is cut off goes on serving with old rights.

**Cost.** One more connection to each router in a freeze.

**A router that was added** blocked every switch too. The fence now reaches it under the name that it reports to the config servers, and checks that whoever answers there has that name.
We had shied from logging in at such a name. But only the cluster's own servers and administrators write that list, and a driver trusts a replica set's list of members in the same way.
It costs a second round of looks at the routers in a freeze, if one has been added. The leader also looks once after each opening, outside the pause.

**What is left.**

| Case | Why |
|---|---|
| The router's machine is gone, so nothing refuses the connection | It cannot be told from a cut. Point its name at a host that refuses |
| An added router cannot be reached under the name that it reports | Tidemark has no other address for it. It must be stopped for a switch |
| Over about 150 roles | Each is dropped by its own command. One role that opened them all would give every user the others' rights. Not forced |
| A transaction stays prepared, in any database | MongoDB does not list what it has written. Not forced |

**Tests.** `TestRollbackGoesOnWithoutARouterThatIsDownForGood` and `TestSwitchGoesOnBesideARouterThatWasAdded`.

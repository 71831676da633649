# A router that missed the opening refused the application

**Found by** the developers (models), by reading.

**How it showed.** A mongos did not answer as MongoDB was opened. If the leader then died, that router refused the application until it next looked at the roles by itself, up to 30 s later.

**Cause.** Only the process that had opened the side went on trying to tell it.

**Fix.** The fence's record names the routers that have not answered, and each leader tells those until they have.

**Test.** `TestRouterThatMissedTheOpeningIsToldByTheNextLeader`.

**Cost.** While such a router stays down, the leader looks for new users every 1.5 s, where it looked twice a second.

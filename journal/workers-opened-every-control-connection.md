# Workers opened every control connection

**Found by** a full run of the suite, in which `TestConnectionsStayBoundedAndSnapshotsShort` passed its limit of 60.

**How it showed.** Sixteen more runs, half of them on `3f775f7b`, had 59 to 61 connections, nearly all idle.

**Cause.** A worker's tasks all begin a sweep by asking for the log's head at once, so each worker opened all three of its control connections.

**Failed attempts.** Making the first look at the tables once for all changed nothing. Closing idle connections after 2 s gave 55 to 60.
Letting only two tasks ask for the head at a time gave 57 to 60, since any other question still opened the third connection.

**Fix.** A worker's control pool has two connections. Control nodes, which move the fence, keep three. With one, a question that waits for a lock would hold up the feed.
To look for a call that holds one connection while it waits for another, we ran eight tests with a pool of one, among them the mix of deploys, faults and switches. All passed.

**Cost.** A worker's third question waits for one of two others. It was not timed.

**Test.** That one, unchanged. Four runs had 51 to 53, three of them at a load of about 90. The workers had 16 control connections, 16 for reads, 8 for replay and one more, and the other nodes 10.
The rest are in no pool, such as the short looks for the primary. So the pools bound the workers, but not the whole cluster at 60.

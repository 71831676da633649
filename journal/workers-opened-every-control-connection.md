# Workers opened every control connection

**Found by** a full run of the suite, in which `TestConnectionsStayBoundedAndSnapshotsShort` passed its limit of 60.

**How it showed.** Sixteen more runs, half of them on `3f775f7b`, had 59 to 61 connections, nearly all idle.

**Cause.** A worker's tasks all begin a sweep by asking for the log's head at once, so each worker opened all three of its control connections.

**Fix.** At most two ask at a time, and the first look at the tables is made once for all. That look alone, our first guess, changed nothing. Closing idle connections after 2 s gave 55 to 60, and was dropped.

**Cost.** A third question waits for one round trip. It was not timed.

**Test.** That one, unchanged. Eight runs then had 58 or 59, so the margin is still thin.

# `finish` left a live MongoDB closed

**Found by** the developers (models), by reading.

**How it showed.** A sharded MongoDB was live beside the copy of an aborted migration. Only the config servers' primary had the grant that opened it. `finish` began, that primary was killed, and the application got `Unauthorized` for good.

**Cause.** A caller that finds the grant made does not wait for a majority, so a switch can end without one. While the migration runs, the leader makes a lost opening again.
`finish` as a rule gives the users their own roles, and waits for a majority of that. Beside an aborted copy it leaves them their stand-ins, and did nothing.

**Fix.** There it now makes any missing opening, grants each once more with a majority, and tells the routers, before it records the end.

**Test.** `TestFinishOutlastsAFailoverThatUndoesTheOpening`. The same failover with no aborted copy left the side open before the fix too.

**Cost.** One command for each role, in such a `finish`.

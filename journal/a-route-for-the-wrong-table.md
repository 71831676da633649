# The route named the wrong side for some tables

**Found by** the tester who followed the journal's leads, and the partitions by the tester of the gateway (models).

**How it showed.** After a first wave, `/v1/route` with no table said `target`, and MongoDB acknowledged writes to a table that had not moved.
After a cutover the route of a partition, or of `public.acct`, was the closed source.

**Cause.** The first answer was the latest wave's, given as if it held for every table. And any name that the plan did not spell so was taken for a table outside the migration.

**Fix.** There is no route without a table where no one side serves them all. `start` notes whether the file's `tables` leave any for later, and the refusal begins then, since one that began at the cutover would show only as an outage.
A name is compared without its quotes and `public.`, and the source is asked for its partitions.

The first fix took `exclude_tables` for tables that nobody would ask about, but a wave can be written that way too. Now every table that stays counts, also one that `leave` takes out. Only a schema tool's own does not, since `init` excludes that from nearly every file.
A leader works the same out for a plan of v0.5.0.

With PostgreSQL down, a tester (a model) still got `source` for a partition. Where a partitioned table has moved, a name that the source cannot be asked about is now `unavailable`.

**Not a bug.** A tester (a model) suspected the refusal during a second migration from another database. The gateways then serve the first one's tables from its target, and cannot tell which application asks, so `source` would be wrong for one of them.

**Cost.** An application that moves only some tables must name one in its question. The route of a table outside the plan costs a gateway up to one connection and query a second.

A table that is made after `start` and that the file does not ask for changes nothing, since somebody's backup would otherwise end the application's route.

**Tests.** `TestTheRouteOfATableFollowsItsOwnWave`, `TestTableThatIsAttachedAfterItJoinedGoesWithItsParent`, and `bare_route_test.go`.

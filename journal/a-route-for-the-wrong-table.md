# The route named the wrong side for some tables

**Found by** the tester who followed the journal's leads, and the partitions by the tester of the gateway (models).

**How it showed.** After a first wave, `/v1/route` with no table said `target`, and MongoDB acknowledged writes to a table that had not moved.
After a cutover the route of a partition, or of `public.acct`, was the closed source.

**Cause.** The first answer was the latest wave's, given as if it held for every table. And any name that the plan did not spell so was taken for a table outside the migration.

**Fix.** There is no route without a table where no one side serves them all. `start` notes whether the file's `tables` leave any for later, and the refusal begins then, since one that began at the cutover would show only as an outage.
A name is compared without its quotes and `public.`, and the source is asked for its partitions.

**Cost.** An application that moves only some tables must name one in its question, or the file must exclude the rest. The route of a table outside the plan costs a gateway up to one connection and query a second.

**What is left.** The route with no table does not speak for `exclude_tables`, and a first wave that v0.5.0 began still gives it. A gateway that has never reached the source knows no partition.

**Tests.** `TestTheRouteOfATableFollowsItsOwnWave`, `TestTableThatIsAttachedAfterItJoinedGoesWithItsParent`.

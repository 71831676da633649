# The route did not know what had been left after the cutover

**Found by** the tester of the operator's tools (a model).

**How it showed.** A deploy made a table with rows while MongoDB was live. `finish` advised `leave`. Afterwards the route without a table still named MongoDB, which took a driver's writes to a table that PostgreSQL serves. The other way round, a new collection that was left had PostgreSQL as its route.

**Cause.** Such a `leave` stored only a name in the state, and the gateways go by the plan.

**Fix.** It revises the plan, as the `leave` of a planned or a dropped table does.

A tester of this fix (a model) found that a left collection's name kept its route after a table of that name had joined and left. The name is now forgotten when such a table joins: `TestRouteForgetsALeftCollectionOnceATableHasItsName`.

**Before the `leave`,** and for a new table that the file does not list, that route was as wrong. Refusing it as soon as a new table cannot join was coded, run on real servers and dropped. The route was then refused as the test wants. But so it was after `CREATE TABLE scratch AS SELECT 1 AS id` in a healthy migration, which stops every application that follows the route. The two cases have the same catalog and the same request, so nothing tells a backup from a table that the application will use.

So MongoDB refuses in the route's place. The leader puts a view that fails under the name of each such table, which stops only the driver that asks for it. The view is dropped, in the way of [an abort's](a-view-in-an-aborted-copys-place.md#a-view-has-no-uuid), when the table joins or is gone, or the route is refused anyway.
A table whose rows PostgreSQL got first can no longer join by the same rows being written to MongoDB. It joins once it is emptied, or after a rollback.

**Still open.** A collection that has the name before the leader's look keeps it. Taking an empty one away would need a rename on a live side, which could catch the application's first write.

**Cost.** After the `leave` of a table, applications must name a table in the route, also after a rollback. The workers reopen their connections once.

**Tests.** `TestRouteKnowsWhatWasMadeAfterTheCutoverAndLeft`, `TestDriverThatFollowsTheRouteIsRefusedATableThatStaysBehind`, and `TestDriverIsRefusedATableThatStaysBehindAnEmptyCollection`, which is expected to fail.

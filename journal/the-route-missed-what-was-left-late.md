# The route did not know what had been left after the cutover

**Found by** the tester of the operator's tools (a model).

**How it showed.** A deploy made a table with rows while MongoDB was live. `finish` advised `leave`. Afterwards the route without a table still named MongoDB, which took a driver's writes to a table that PostgreSQL serves. The other way round, a new collection that was left had PostgreSQL as its route.

**Cause.** Such a `leave` stored only a name in the state, and the gateways go by the plan.

**Fix.** It revises the plan, as the `leave` of a planned or a dropped table does.

A tester of this fix (a model) found that a left collection's name kept its route after a table of that name had joined and left. The name is now forgotten when such a table joins: `TestRouteForgetsALeftCollectionOnceATableHasItsName`.

**Before the `leave`,** and for a new table that the file does not list, that route was as wrong. Refusing it as soon as a new table cannot join was coded, run on real servers and dropped. The route was then refused as the test wants. But so it was after `CREATE TABLE scratch AS SELECT 1 AS id` in a healthy migration, which stops every application that follows the route. The two cases have the same catalog and the same request, so nothing tells a backup from a table that the application will use.

So MongoDB refuses in the route's place. The leader puts a view that fails under the name of each such table, which stops only the driver that asks for it. The view is dropped, in the way of [an abort's](a-view-in-an-aborted-copys-place.md#a-view-has-no-uuid), when the table joins or is gone, or the route is refused anyway.
A table whose rows PostgreSQL got first can no longer join by the same rows being written to MongoDB. It joins once it is emptied, or after a rollback.

**A collection that has the name** keeps it. Taking an empty one away would need a rename on a live side, which could catch the application's first write. But the collection is the evidence that was lacking, since a backup has none. So the route is refused in that case, for as long as it lasts.

**Still open** are the 3 s before the leader's look, and a table that is made after `finish`. The hold of a new check was built for new tables too (commit e0be78ba): the commit waits until the view is there. It was run once on a replica set, on a busy machine.

| Design | Outcome |
|---|---|
| Hold a transaction that makes a table with rows | The first read is refused, as wanted. But a table that is filled 1 ms after its commit is still missed, and so is one that is renamed. `CREATE TABLE AS` took 0.29, 1.07 and 1.03 s, where a `CREATE TABLE` that is not held took 5 ms. With no control node it failed, so a backup or a job's scratch table would stop with the control plane |
| Hold every new table | It covers the later insert, and breaks the documented way to add a table. The driver's first write was refused for 1.9, 2.7 and 2.7 s, until the table had joined |
| A guard on each new table, which holds its first rows | Not built. It has the first design's cost, and the migration's user may have no right to put a trigger on a table that is not the migration's |
| Always require `table` in the route | Not built. It stops every program that follows the released docs, and one that then names some table that has moved gets the same wrong answer |

No hold can work after `finish`, which removes the event triggers, or on a server that allows none. The leader could go on looking after `finish`, which was not built. It would put views into a database that has been handed over, for tables of no migration, and with a user that the operator may drop.

**Cost.** After the `leave` of a table, applications must name a table in the route, also after a rollback. The workers reopen their connections once.

**Tests.** `TestRouteKnowsWhatWasMadeAfterTheCutoverAndLeft`, `TestDriverThatFollowsTheRouteIsRefusedATableThatStaysBehind`, `TestDriverIsRefusedATableThatStaysBehindAnEmptyCollection`, and `TestDriverIsRefusedATableThatTheLeaderHasNotSeen`, which is expected to fail.

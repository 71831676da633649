# The Go client and the example watched the latest wave's route

**Found by** a tester (a model), as a lead.

**How it showed.** Once a second wave had started, the plain route said `source`. A program that followed it for a table of the first wave was refused by that closed side until the next cutover.

**Cause.** Only HTTP had [a route for each table](the-route-between-waves.md).

**Fix.** The client has `RouteOf` and `NextRouteOf`, and the example asks for the route of its accounts.

**Test.** `TestTheRouteOfATableFollowsItsOwnWave`.

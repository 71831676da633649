# A gateway that was cut off gave the old route

**Found by** the testers of the gateway and of the clients' histories (models).

**How it showed.** A gateway that reached no control node went on naming the closed side after a cutover, and the Go client believed it. If the old side then fell silent, that gateway served nothing.
With the first gateway frozen, the client's watch learned of a cutover 7 to 9 s late.

**Cause.** The route was the last that had been heard, however long ago. Only a refusal made a gateway look at the other side, and a silent side gives none. The client asked one gateway at a time.

**Fix.** A control node answers each watch within a second, and only while it can read etcd. A gateway that has had no answer for 1.5 s reads both fences, each by itself, and takes its route and its live side from them. If neither answers it gives no route.
The client asks the next gateway too after 250 ms, and prefers one that is not cut off, since a gateway that missed the `start` has no fences to read.

**Cost.** Each gateway costs etcd one read a second. A client's watch is held by every gateway.

**Tests.** `TestCutOffGatewayTakesTheRouteFromTheFences`, `TestClientTakesTheRouteFromAGatewayThatKnowsIt`.

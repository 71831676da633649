# The route of a table that had left named the wrong side

**Found by** the testers of the clients' records and of the operator's tools (models).

| How it showed | Cause | Fix |
|---|---|---|
| A gateway was cut off from the control nodes through a `leave` and a cutover. It sent drivers to MongoDB for that table, whose empty collection took their writes | It turned its route by the fences, and kept its old plan | It asks MongoDB whether the collection is still the migration's, and otherwise answers `unavailable` |
| A table was dropped on the closed PostgreSQL, and `leave` kept its documents on MongoDB. The route named PostgreSQL. Once a deploy had made the table again, the gateway read its rows as absent | Every table that left was listed as one that the source serves | The plan lists it as one that stayed. Its route is the target, also in later waves, and the gateway does not serve it |

To refuse every route once MongoDB has a later plan would have been simpler, but a new partition would then stop a cut-off gateway.

**Cost.** A cut-off gateway makes two reads of MongoDB for each route of a table, and gives none while it reaches only the closed PostgreSQL.

**Tests.** `TestCutOffGatewayDoesNotRouteATableThatHasLeftToTheTarget`, `TestRouteOfADroppedTableThatStaysOnTheTargetNamesTheTarget`.

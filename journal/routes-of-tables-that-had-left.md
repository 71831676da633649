# The route of a table that had left named the wrong side

**Found by** the testers of the clients' records and of the operator's tools (models).

| How it showed | Cause | Fix |
|---|---|---|
| A gateway was cut off from the control nodes through a `leave` and a cutover. It sent drivers to MongoDB for that table, whose empty collection took their writes | It turned its route by the fences, and kept its old plan | It asks MongoDB whether the collection is still the migration's, and otherwise answers `unavailable` |
| A table was dropped on the closed PostgreSQL, and `leave` kept its documents on MongoDB. The route named PostgreSQL. Once a deploy had made the table again, the gateway read its rows as absent | Every table that left was listed as one that the source serves | The plan lists it as one that stayed. Its route is the target, also in later waves, and the gateway does not serve it |

The testers of the fixes (models) then found four more, three of them regressions.

| How it showed | Fix |
|---|---|
| A `leave` of a dropped table ended the route that names no table, though none stayed on the source | Only a table that the source has counts as one that stays |
| After the upgrade, each new leader worked out again whether tables stay, so somebody's backup table ended that route | The first answer is stored, also if it is no |
| While PostgreSQL had no free connection, a table that stays had no route, since it might be a partition | A gateway remembers the names that were none, and takes those under `exclude_tables` for none |
| A wave to another MongoDB forgot the table that had stayed on the first | Every later plan has it. This case has no test of its own |

To refuse every route once MongoDB has a later plan would have been simpler, but a new partition would then stop a cut-off gateway.

**Cost.** A cut-off gateway makes two reads of MongoDB for each route of a table, and gives none while it reaches only the closed PostgreSQL.

**Tests.** `TestCutOffGatewayDoesNotRouteATableThatHasLeftToTheTarget`, `TestRouteOfADroppedTableThatStaysOnTheTargetNamesTheTarget`, `TestRouteOutlivesADroppedTableAndABackupAfterTheUpgrade`, `TestTableThatStaysKeepsItsRouteWithoutTheSource`.

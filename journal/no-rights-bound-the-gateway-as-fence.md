# Under `fence: gateway` no rights bound the gateway

**Found by** the tester of access (a model).

**How it showed.** After the cutover a caller could read and delete what its PostgreSQL user could not.

**Cause.** Such an application has no MongoDB user whose rights could be read.

**First fix, replaced.** Each gateway asked the source every 3 s which privileges each of `app_users` lacks. That bound nothing after `finish`, or in a gateway that started while PostgreSQL was down.
To wait for PostgreSQL would have stopped payments whenever the closed side was away.

**Fix.** The leader asks instead, and stores the answer in the plan: at each look at the schema, before a cutover and `finish`, and with each table that joins. A right to any column counts for the table, the rights that the fence has taken count as held, and row security does not apply.
The plan passes them on to later waves. The objection to that had been that they would be frozen for good, so `tidemark allow` replaces a finished table's rights.
A user who has been dropped used to count as one with every right. It now counts for nothing, and once all are gone the stored rights stay.

**Cost.** One query every 3 s in place of one for each gateway. A grant or a revoke makes a revision of the plan, so every node opens its sides again, and none takes effect while no control node leads. An application with all four rights on every table causes no revision.

**Tests.** `TestGatewayAsFenceKeepsToTheApplicationsRights`, which restarts the gateway without PostgreSQL, after `finish` and in a later wave. The connector's test of that name had no source and no plan, so no design could have passed it.

# Under `fence: gateway` no rights bound the gateway

**Found by** the tester of access (a model). It is fixed while a migration runs and PostgreSQL has answered.

**How it showed.** After the cutover a caller could read and delete what its PostgreSQL user could not.

**Cause.** Such an application has no MongoDB user whose rights could be read.

**Fix.** Each gateway asks the source every 3 s which privileges each of `app_users` lacks, counting those that the fence has taken as held. It refuses on the target what none of them could do. A right to any column counts for the table, and row security does not apply.

**What is left.** Nothing bounds a gateway after `finish`, or before PostgreSQL's first answer. To wait for that would stop payments while the standby is down. To keep the rights in the plan would freeze them for good, with nowhere to grant a new one.

**Cost.** That query.

**Tests.** `TestGatewayAsFenceKeepsToTheRightsOnTheSource`. `TestGatewayAsFenceKeepsToTheApplicationsRights` has no source, and is expected to fail.

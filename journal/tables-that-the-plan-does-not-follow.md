# The gateway refused a live table whose definition had changed

**Found by** the tester of the operator's tools (a model).

**How it showed.** After `abort`, a dropped or retyped column made the gateway answer `invalid` for the table for good, and a new column could not be used. During a migration it answered `unavailable` for as long as the plan could not follow the change, as with the target down.

**Cause.** The gateway knew a table only from the plan, which changes only while a migration runs and both sides answer.

**Fix.** When the live source says that a table has changed, the gateway asks it for the tables and serves by those, from the source alone. It goes back to the plan's when a new plan or a switch comes, so the target never sees them. After an `abort` it also looks every 3 s.

**Test.** `TestTheGatewayFollowsTheSourcesTablesAfterAnAbort`, `TestTheGatewayServesALiveSourcesTableWhoseChangeThePlanCannotFollow`.

**Cost.** After an `abort`, each gateway reads PostgreSQL's catalog version every 3 s.

**A bug in the first version,** found by the tester of this fix (a model). After `abort`, a change that only a migration would mind, such as a child by `INHERITS`, made a table `unknown_table`. It now keeps its definition unless it is gone.
As in v0.3.0, a gateway that reads the catalog afresh cannot serve such a table, and answers `unavailable`.

# Accepting one table's lost rows accepted another's

**Found by** the tester of the core (a model).

**How it showed.** After `repair --accept-damage` in a migration of one table, a lost row of a table outside it read as absent, and its id could be inserted again.

**Cause.** A node ended its refusal of every range whose report had ended, and an aborted migration had ended the other table's report.

**Fix.** The call names its tables, in both engines.

**Test.** `TestAcceptingOneTablesLostRowsAcceptsNoOthers`.

**Cost.** A field of the nodes' protocol changed. All nodes are upgraded together in any case.

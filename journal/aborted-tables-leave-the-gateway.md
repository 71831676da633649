# The next `start` takes an aborted migration's tables off the gateway

**Found by** the tester of the clients' record (a model).

**How it showed.** After an `abort` the gateway serves the tables from PostgreSQL. Once a wave of other tables is started, they get `unknown_table`. Nothing is lost, and the refusal is final.

**Cause.** A gateway serves the latest plan's tables, and those that finished waves have moved.

**Still open.** No fix was tried. The plan would have to keep those tables with their source's URL and users, and the gateway serve them from there while the target is live for the wave.
`TestTablesOfAnAbortedMigrationStayOnTheGateway` is expected to fail.

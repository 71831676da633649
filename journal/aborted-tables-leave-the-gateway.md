# The next `start` took an aborted migration's tables off the gateway

**Found by** the tester of the clients' record (a model).

**How it showed.** After an `abort` the gateway serves the tables from PostgreSQL. Once a wave of other tables was started, they got `unknown_table`. Nothing was lost, and the refusal was final.

**Cause.** A gateway served only the latest plan's tables, and those that finished waves had moved.

**Fix.** The next plan keeps those tables and their `app_users`, from wave to wave, until one takes them. The gateway serves them from the source whichever side is live, and follows their columns as it does after an `abort`.
The source's fence still refuses a table that a later wave has closed, should a gateway miss that wave.

**The first version let users in,** as the tester of the gateway's fixes (a model) found. It pooled the users of all aborted waves, so one wave's tables were served as another's user, and a forbidden delete went through. Each set of users now has its own tables and connections.

**It also compared the source's URLs as text,** as the tester of the operator's tools (a model) found, so one more option let the tables go. If the texts differ, both URLs are now asked for their database and for when its server started.
If the old one no longer answers, a database with one of those tables under the same OID is taken for it. Another source gets a warning.

**Tests.** `TestAbortedMigrationsSourceIsKnownByItsDatabase`, `TestTablesOfAnAbortedMigrationStayOnTheGateway`, `TestEachAbortedWaveIsServedAsItsOwnUsers`.

**Cost.** Each gateway has another set of connections to PostgreSQL for each such set of users, and reads those tables' definitions every 3 s.

**Not covered.** A transaction that names such a table and any other is refused as `invalid`. A wave with another source lets the tables go, and one that an earlier release started never had them.

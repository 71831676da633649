# The gateway takes the application's role on PostgreSQL, and checks its roles on MongoDB

**Problem.** The gateway logs in as Tidemark's user, which can read every migrated table and bypasses row security. So it
served tables that the application may not read, and wrote rows that a policy forbids.

Logging in as the application would be exact, but the migration file would need a second password for each side, and the
fence would then end the gateway's sessions and take its grants in the middle of a switch.

**PostgreSQL.** After the fence has admitted a transaction, one statement sets its role. The server then applies grants and policies
itself. The released manual did not ask for Tidemark's user to be a member of the application's, so that alone would have stopped
such gateways at the upgrade. The same statement therefore keeps Tidemark's role where the catalog proves that the application could do as much.
A `get` in a writing transaction used `FOR SHARE`, which needs the right to update, so it now locks before the role changes and reads after.

**MongoDB** has no way to act as another user. The gateway reads the users' own roles, through the fence's stand-ins, and judges each op.
It reads them beside the traffic once a second, since three more commands in every transaction would about double its cost.

While it could not read them, it [went by the last ones for a minute](revoked-rights-were-honoured.md). It no longer does.

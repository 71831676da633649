# The gateway wrote where the application was read-only

**Found by** a tester of the gateway (a model), from reading.

**How it showed.** With `default_transaction_read_only` on for the server, the database or the application's user, as when an old primary is taken out of use, the gateway's writes were still acknowledged there.

**Cause.** Every session of Tidemark's turned the setting off.

**Fix.** The gateway's sessions are read-only where those of all `app_users` are, and follow a reload. A default of the migration's own user does not count.

**What is left,** as a tester (a model) showed. Like any session, an open one of the gateway's keeps the role's settings that it began with. And a default of the migration's own user hides the server's, so the gateway then writes.

**Cost.** One more statement in the batch that starts each connection.

**Test.** `TestGatewayWritesNothingWhereTheApplicationIsReadOnly`.

# The gateway wrote where the application was read-only

**Found by** a tester of the gateway (a model), from reading.

**How it showed.** With `default_transaction_read_only` on for the server, the database or the application's user, as when an old primary is taken out of use, the gateway's writes were still acknowledged there.

**Cause.** Every session of Tidemark's turned the setting off.

**The first fix** made a session read-only as it began, if those of all `app_users` were. A tester (a model) showed two gaps: an open session missed a later `ALTER ROLE`, and a default of Tidemark's own user hid the server's.

**Fix.** Each write reads the default of the user that it acts as. Each transaction also compares the users' and the database's defaults with those that its session began with, and takes a new session if they differ. That covers a later time zone or tenant too.
Where its own user hides the server's value, a session reads it through a connection for physical replication, which gets no user's defaults, and is replaced after a reload. `pg_file_settings` would need a superuser. If the server refuses that connection, `check` refuses the default.

A tester of the fixes (a model) showed that a lack of WAL senders passed for that refusal. Such a session now fails, and its transaction is tried again.

**That left a gap.** Such a default that came after `start`, on a server that refuses that connection, still hid the server's. Refusing such sessions was coded and dropped: the test's write in a healthy migration failed.
An experiment found no other way to see the setting. All 375 rows of `pg_settings` were the same before the server became read-only, afterwards in that session after `RESET ALL`, and in a new one. `pg_file_settings` and `pg_read_file` were denied.

**The last fix removes what hides it.** Any user may reset its own defaults, and Tidemark needs none of these, since it sets them in each session. So a gateway's session that began with one resets it, and is replaced.
One in the URL's options is left out. The connection for physical replication and the refusal are gone. The default isolation level was hidden in the same way, and has the same fix.

**Cost.** One short statement for each transaction, in the same round trip.

**Tests.** `read_only_test.go`.

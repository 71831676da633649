# An at sign in an option hid another database

**Found by** the tester of access (a model).

**How it showed.** With `application_name=tidemark@ops` in the URL, `passwords` took the URL of a staging database, and the gateway acknowledged production's writes there.

**Cause.** URLs were compared after `Redact`, which hides all from the first colon to the last at sign. Hiding too much is right for a message and wrong for a comparison. A next wave compared its source and its target in the same way.

**Fix.** All three cut a URL up as the drivers do, and compare the parts. Options that name a host or a database count as its place.

**Tests.** `TestPasswordsRefusesAnotherDatabaseBesideAnAtSignInAnOption` and `TestURLsAreComparedInAllButTheirSecrets`.

**Cost.** None.

# A generated column's function halted the log

**Found by** the tester of the fixes to PostgreSQL's fence (a model). No release had it.

**How it showed.** On PostgreSQL 15, a table with `every_version` had a generated column whose function calls another on the application's search path. A row was written twice at once, and all replay halted with `42883`.

**Cause.** [An earlier version's value is computed](every-version-and-generated-columns.md), and that was done in a session without the application's settings.

**Fix.** It is done in replay's sessions, which have them. If the server still cannot run the expression, as for want of a right, replay [now halts until that is mended](a-version-got-a-later-generated-value.md).

**Test.** `TestGeneratedColumnThatCallsTheApplicationsFunctionsStopsNoLog`.

**Cost.** One of replay's connections on the live side.

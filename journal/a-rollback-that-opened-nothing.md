# After a dump and restore, a rollback opened nothing

**Found by** the tester of the operator's tools (a model).

**How it showed.** The closed PostgreSQL was dumped, restored and copied again. `rollback` exited 0, and both sides refused the application.

**Cause.** The state kept the revoked grants by object number, and a restore gives everything a new one. The same held for the marks that move sequences, for the list of fenced tables, and for the read guard,
whose expression has its table's number: a restored table could be read through a view.

**Fix.** Those columns are `regclass` and `regrole`, which a dump writes as names. A read guard counts only if its name has its table's present number.
A table that is restored alone has lost its record. Its placeholders show that, and the rollback is refused until the rights are granted again. Granting from the placeholders was considered: it would widen a grant on one column to the table.

**Tests.** `TestRollbackOpensASourceThatWasRestoredFromADump` and `TestRollbackIsRefusedWhileARestoredTableHasLostItsGrants`.

**Cost.** None. It is part of the state's format 4.

# A reader's loan piled up, and stalled the rollback

**Found by** the tester of access (a model).

**How it showed.** With 300 tables and a reader that an administrator without superuser had made, a rollback 90 s after the cutover left both sides closed for minutes.

**Cause.** From PostgreSQL 16 on, whoever makes a role is a member of it, with none of its rights. The fence went by bare membership, so it took the reader for a role that a fenced user can act as.
Every look revoked its loan, recorded that as a grant, and lent it again. The opening replayed the whole record, after the decision. A deploy's repeated `GRANT` grew the record too.

**Fix.** A reader's role is fenced only if a fenced user inherits it or can take it, and is then lent nothing. A new grant is merged with what the record has for its grantee and table.
The upgrade folds an old pile. It tells a loan from the reader's own grant by count: a right that was lent more often than revoked began as a loan.

**Cost.** None.

**Tests.** `TestLooksAtAClosedSideAddNothingToItsRecord`, `TestUpgradeFoldsThePileOfLoansAndKeepsEveryRight`.

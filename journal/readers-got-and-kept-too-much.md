# Readers got tables that they never had, and kept them

**Found by** the tester of access (a model).

**How it showed.** After a cutover a reader read a table through a membership that gave it no rights. Another kept a table after losing its role. A member of a reader dumped stale rows by the reader's loan.

**Cause.** Loans were worked out once, at the close, from bare membership.

**Fix.** Each look works out from the record what every reader is due, by the roles that it inherits or can take, and lends or recalls the difference. A reader whose rights a fenced user can use is due nothing, and `check` and a cutover refuse that setup by name.
Recalling a loan on a table also took the reader's own rights on its columns, which are now given again.

**After `finish`** nothing looks, so a loan stayed when its reader lost the role. A guard that looked at the roles would miss a prepared statement, and the `COPY` of a reader with `BYPASSRLS`. So `finish` recalls the loans and gives the readers' roles `SELECT` back, since row security stops their fenced members by then. `TestReaderThatLosesItsRoleAfterFinishLosesItsLoan` failed before.
The price is that a member who gets `BYPASSRLS` later can dump those tables, as it could after any `GRANT`. If a fenced member has it at `finish`, the loans stay, and with them the bug: `TestFinishGivesNoRightBackToARoleWhoseFencedMemberBypassesRowSecurity`. So do those of a migration that an earlier release finished.

**Cost.** A few more queries at each change to a closed side's catalogs, if there are readers.

**Test.** `TestReaderIsLentOnlyWhatItsRolesNowGiveIt`.

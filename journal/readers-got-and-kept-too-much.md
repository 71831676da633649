# Readers got tables that they never had, and kept them

**Found by** the tester of access (a model).

**How it showed.** After a cutover a reader read a table through a membership that gave it no rights. Another kept a table after losing its role. A member of a reader dumped stale rows by the reader's loan.

**Cause.** Loans were worked out once, at the close, from bare membership.

**Fix.** Each look works out from the record what every reader is due, by the roles that it inherits or can take, and lends or recalls the difference. A reader whose rights a fenced user can use is due nothing, and `check` and a cutover refuse that setup by name.
Recalling a loan on a table also took the reader's own rights on its columns, which are now given again.

**What is left.** Nothing looks after `finish`, so a loan then stays until an administrator revokes it from the reader itself. Giving the roles their grants back at `finish` would let a fenced member with `BYPASSRLS` dump the tables.
A guard that looked at the roles would miss such a reader's `COPY`, and would refuse one that was later granted the table. `TestReaderThatLosesItsRoleAfterFinishLosesItsLoan` is expected to fail.

Giving the grants back was then built, for roles with no such member, and it cured that. The tester of the fix (a model) restored a dump from after `finish`, in which the role's fenced members read stale rows: both read guards had the table's old number, and only the revoke had survived a dump.
The policy now has a `regclass`, which `TestDumpFromAfterFinishIsRestoredClosed` covers. The giving back was undone all the same, since a member that got `BYPASSRLS` later could still dump stale rows.

**Cost.** A few more queries at each change to a closed side's catalogs, if there are readers.

**Test.** `TestReaderIsLentOnlyWhatItsRolesNowGiveIt`.

# An upgrade cut off a reader in silence

**Found by** the tester of the fixes to grants (a model).

**How it showed.** A managed service's administrator was a member of a reader. After the upgrade of a migration that had cut over, that reader was refused, and `status` said nothing.

**Cause.** A reader whose rights a fenced user can use [gets no loan](readers-got-and-kept-too-much.md). Only `check` and a cutover said so, and unlike the rule for `pg_read_all_data` this one did not trust the administrator.

**Fix.** It trusts the administrator. For any other user the reader stays cut off, since that user could dump the tables, and `status` names both.

**Cost.** Two queries for each look at the log of a side that has readers.

**Test.** `TestReaderThatIsSharedAfterTheCloseIsNamedUnlessWithAnAdministrator`.

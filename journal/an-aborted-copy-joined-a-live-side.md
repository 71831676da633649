# An aborted copy became the content of a new table

**Found by** the tester of the operator's tools (a model), in plain use.

**How it showed.** A trial was aborted, and one of its tables dropped. After the real cutover an empty table of that name was made.
The application then read the trial's 50 documents, `verify` exited 0, and a rollback wrote them to PostgreSQL.

**Cause.** A table that joins a live side takes what its collection holds, as the application's writes. The application cannot write to a copy that an abort has left.
Such a collection also got none of the new table's indexes.

**Fix.** On a live side that collection has to be empty, like one that Tidemark never had. The refusal gives the command that drops it, and the table then joins.

**Test.** `TestAbortedCopyStaysClosed`, its case `WhenATableTakesItsName`.

**Cost.** The operator drops the old copy.

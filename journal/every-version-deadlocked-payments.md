# A trigger for `every_version` made the application's payments deadlock

**Found by** the tester of the fixes to PostgreSQL's fence (a model). No release had it.

**What was built.** A `BEFORE UPDATE` row trigger on each such table stored a row anew if its key changed, so that [the log had its large values](every-version-across-a-key-change.md).

**How it showed.** Each payment inserted an entry that refers to an account, and then saved the account with all its columns. Six clients made 3,484 payments in 8 s before `start`, and 44 after it, with 18 deadlocks.

**Cause.** The server locks a row before it fires such a trigger, and picks the mode from the columns that the statement names. Any unique column gives `FOR UPDATE`, which conflicts with a foreign key's check.
With no trigger it compares the values, and takes the weaker lock.

**Fix.** The trigger is undone. Keeping it for tables that no foreign key refers to would bring the deadlock back with the next `ALTER TABLE`.

**Test.** `TestSavingAWholeRowWithEveryVersionWaitsForNoForeignKey`.

**Cost.** The skipped version is an open bug again.

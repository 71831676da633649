# A backup that was made before `ADD COLUMN` leaked an excluded column

**Found by** the tester of PostgreSQL (a model).

**How it showed.** The file excluded `cards.pan`. One deploy copied the table to `cards_backup`, and added a column to `cards`. The backup's card numbers went to MongoDB, with no warning.

**Cause.** A new table counted as a copy only if it had every column that the plan had by then, and the new column was followed first.

**Fix.** The plan marks the columns that came during the migration, and a copy need not have those. Columns are known by every name that they have had, since a rename in the same deploy had the same effect.

**The first try guessed too freely.** It took any table whose columns were all among the planned one's. The tester of the fix (a model) made an unrelated `contacts (id, name, email)` beside `users`, and its writes were refused.

**Cost.** None. A copy of only some of the first columns is not recognized, as before.

**Tests.** `TestCopyOfATableAsItOnceWasGetsItsExclusions` and `TestBackupFromBeforeANewColumnKeepsItsExclusion`.

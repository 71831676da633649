# A backup that was made before `ADD COLUMN` leaked an excluded column

**Found by** the tester of PostgreSQL (a model).

**How it showed.** The file excluded `cards.pan`. One deploy copied the table to `cards_backup`, and added a column to `cards`. The backup's card numbers went to MongoDB, with no warning.

**Cause.** A new table counted as a copy only if it had every column that the plan had by then, and the new column was followed first.

**Fix.** A table also counts if it has no column but the planned one's, or has its first three or more and lacks only the rest. Columns are known by every name that they have had, since a rename in the same deploy had the same effect.

**Not chosen.** Excluding every new column of an excluded name. An unrelated table with a `number` or a `hash` would then block the cutover until `waive`.

**Cost.** An unrelated table that matches in these ways needs that `waive`.

**Test.** `TestCopyOfATableAsItOnceWasGetsItsExclusions`.

# Two fixes that `check` printed stopped the application's writes

**Found by** the tester who acted as a new user (a model).

**How it showed.** A history table had its `id` and that column's default from `LIKE`. `check` printed `ADD PRIMARY KEY (id)`, after which the second update of any account failed. Changing a `regconfig` column to `text`, as printed, broke the trigger that used it.

**Cause.** A numbering default was taken for proof that values do not repeat. And nothing shows what uses a column's type.

**Fix.** A default does not count if another table's key owns its sequence, or has such a default in a table whose columns are all here. The table then gets a new column. The change of type is now a sentence, which says what to change first.

**Cost.** A table that only looks like a copy is given a column that it does not need.

**Test.** `TestPrintedFixesStopNoWrites`.

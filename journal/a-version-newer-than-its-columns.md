# Rows replayed just after `ADD COLUMN … DEFAULT` got null

`TestColumnsAddedUnderWritesToTheTargetLeaveNoDrift` failed once in CI, with 603 rows of drift. Its logs were not kept, so the cause was worked out from the status.
Every key that it named had been inserted, none replaced, and 603 inserts were 3 s of the test's traffic, which is one look at the schema. So the way back had gone on writing rows without a new column, where it should have waited for the plan to have it.

Replay reads a table's version and then its columns, and each batch checks the version. That order is the whole argument: a change in between makes the version stale.
[Reading all tables' rules at once](the-way-back-over-many-tables.md) had put both in one statement, with the version first in the list. But `rules_version` is a volatile function, which takes a new snapshot, while the statement around it keeps the one that it began with. So the version was the later of the two. A column that came in those milliseconds gave a new version with the old columns, and every batch then passed its check.

`TestColumnAddedWhileReplayReadsTheRulesHoldsReplay` holds the function at a lock while the column is added, and got a null before the fix. The release did not have the bug.

The versions now have a statement of their own, which costs one round trip for all tables. Declaring the function `STABLE` would also do, but it would leave the order resting on a word in another file, and on the functions that it calls. No other statement reads a version through a function.

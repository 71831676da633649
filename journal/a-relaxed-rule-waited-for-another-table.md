# A rule that the source had relaxed waited for another table

**Found by** the tester of the core and connectors (a model).

**How it showed.** After a cutover, one release gave `accounts` a column with a default and dropped the `NOT NULL UNIQUE` column `users.login`. Every insert into `users` but the first was refused as a duplicate until `accounts` was filled in: 81 s for 300,000 rows.

**Cause.** Since "A live side's rule is built before its predecessor is dropped", a live table's old indexes went only when its turn came to be built. The tables took turns, and the first failure ended the round.
So a dropped index, a dropped `NOT NULL` and a unique index that gained a column waited in the same way, and so did a table that was being brought over again.

**Fix.** The index of a dropped column goes in the revision, before any gateway hears of it. Each round of builds begins by dropping, in every table, the old indexes that nothing replaces.
A table whose old rule awaits its successor is built beside the others, and a successor that reads no unfilled field is built before the table's own filling. A revision ends the round, and a table that fails holds up no other.

**Not chosen.** Dropping every unreplaced index in the revision. If the revision then failed and the source made the index again, the plan would not differ, and nothing would build it.

**Tests.** `TestRulesAreRelaxedWhileATableIsFilledIn` and `TestRulesAreRelaxedWhileAnotherTablesBuildKeepsFailing`.

**Cost.** Up to 16 live tables may be filled in and indexed at once, where each replaces a rule. A table that does both may take two passes for its indexes. A successor that reads a new column still waits for its own table's filling.

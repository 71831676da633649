# Large objects were left behind

**Found by** the developers.

**How it showed.** Only their numbers were moved. `check` warned, and `verify` and `finish` exited 0.

**Cause.** Nothing but the warning knew of them.

**Fix.** Once the database has a large object, each column whose type is or contains `oid` counts as a lost rule, named `TABLE.COLUMN`.
So `start` refuses until `accept_lost` names it, and one that appears later blocks a cutover and `finish` until `waive`.
Numbers that an application keeps in a `text` or `bigint` column cannot be told from other values.

**Test.** `TestLargeObjectsStayBehindOnlyIfTheyAreNamed`.

**Cost.** A running migration with such a column needs `waive`.

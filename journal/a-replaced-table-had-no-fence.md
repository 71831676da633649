# A table that was made again after a cutover had no fence

**Found by** the tester of schema changes (a model).

**How it showed.** After a cutover a table was renamed and made again with another column type. The new one read as empty and acknowledged inserts, which `recopy` then deleted.

**Cause.** The fence holds tables by number, and took in only those that fit the plan. A table that did not fit was halted, and passed over.

**Fix.** The chore that keeps a closed side closed now fences and publishes whatever table has a planned name: also one with no key, or an unlogged one, which is fenced and not published.
The table that was renamed away stays closed, since it holds stale rows of a live table.

**Test.** `TestTableThatTakesAPlannedNameIsClosed`.

**What is left.** The new table is open until the chore sees it, in about a second. Only an event trigger could close it in its own transaction, and only a superuser may make one.

**Cost.** One query on a closed side when its catalogs change.

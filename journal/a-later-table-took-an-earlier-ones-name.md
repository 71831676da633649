# A second database's table took the place of a moved one

**Found by** the tester of the operator's tools (a model).

**How it showed.** One database's `acct` was moved and finished. Another's `acct` was then moved into the same target, mapped to another collection as `start` advised. From then on the gateway read and wrote the second for the first.

**Cause.** The gateway knows a table by its name, and let the latest plan hide an earlier wave's table. Nothing compared the two lists.

**Fix.** `check` and `start` refuse a table with the name of a moved one whose collection is still there. A table that is made later, with such a name or such a collection, does not join.

**Test.** `TestEarlierWaveIsKnownByItsStoreAndKeepsItsNames`.

**Cost.** Two databases that share a table's name cannot be moved into one target by one cluster, unless one table is renamed.

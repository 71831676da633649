# A key's index with an order of its own was never used

**Found by** the tester who worked from public reports (a model).

**How it showed.** With `(path COLLATE "C")` as its replica identity, a table of 60,000 rows cost over a billion row reads and never got ready.

**Cause.** Statements compared and sorted as the columns do.

**Fix.** They follow the index's collations, operators and directions.

**Cost.** Where those differ among the key's columns, each chunk searches by the leading ones and passes over the earlier rows that share them.

**Test.** `TestKeyIsReadThroughAnIndexWithAnOrderOfItsOwn`.

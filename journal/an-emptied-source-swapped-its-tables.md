# After `recopy`, an emptied row store had each table's rows in another

**Found by** the tester of the core (a model).

**How it showed.** After a cutover the row store came back with empty disks. `recopy`, `verify --full` and a rollback all passed, and the application then read the rows of `savings` from `checking`, and the reverse.

**Cause.** `recopy` makes the lost tables in the order of their names, so they got other ids. Calls to the row store name a table by its id, and the workers and control nodes kept the ids that they had first read. The proof read through the same ids.
Only a gateway forgot its tables when a loss was accepted.

**Fix.** A whole `recopy` on the row store gives the plan a new revision, under which every node opens the sides afresh. A late worker's batches are refused by their cursors, as before.
The leader reads the tables before that revision. So a connection also reads them again whenever the log's epoch has changed, and trusts those that it knows only by their digest.

**Test.** `TestEmptiedSourceGetsEachTablesOwnRowsBack`.

**Cost.** One more call from each connection after an election in the row store.

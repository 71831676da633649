# A `put` showed a stored value to a user who may not read

**Found by** a tester's lead (a model).

**Cause.** A `put` keeps a row's identity, its generated values and its key's spelling, and returns them. On MongoDB it asked only for `insert` and `update`.

**Fix.** In such a table it needs `find` too, as it needs `SELECT` on PostgreSQL. A user who may only write can still `insert`.

**Test.** `TestRareShapesOfTablesAndDocuments/PutShowsNoUnreadableValue`.

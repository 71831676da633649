# `every_version` lost versions when a unique value changed hands

**Found by** the tester of the core (a model). One row took the value that another had just given up. A third row went through five states in the same batch, and MongoDB took only the last, under a clean `verify`.

**Cause.** A batch was sorted by falling key, so the two rows collided although the log's order would not. The second try then merged each key's changes, in every table with a unique index.

**Fix.** Such a table's changes keep the log's order. If they still collide, as under a deferred rule, the rows whose values change are vacated, and each one's earlier versions are written and removed before any takes its last.
A collision in another table no longer vacates this one.

**Test.** `TestEveryVersionArrivesWhileUniqueValuesChangeHands`.

**Cost.** A router sends such a batch's writes to tables with unique indexes in order. A swap shows in MongoDB's change stream with deletes between the versions.
An earlier version that repeats the value of a row which stays as it is cannot be stored. Its key is then reported as refused, where it used to be skipped.

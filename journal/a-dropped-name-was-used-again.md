# A dropped column's name was used again for a moment

**Found by** the tester of the core (a model).

**How it showed.** `bal` was dropped, and that was followed. A deploy then renamed the last column to `bal`, and was undone within 3 s. The rows written in between had null on MongoDB, and `verify`, `cutover` and `finish` exited 0. A column that was added as `bal`, filled and renamed lost all its values.

**Cause.** The log names its columns. Its reader passed over a dropped column's name at any position, however long after the drop, and took the missing column for one that had yet to be added.

**Fix.** The revision that finds a name gone notes how far the log has come. A later row with that name does not fit the table, which is copied again, as for any unknown name.
Sweeping whenever a column's catalog row has changed was considered. The fence's own grants change those rows, so every switch would have started a sweep.

**Cost.** One query for each such revision. A plan of an earlier release gets the positions at its next revision of that table, which the upgrade makes.

**Test.** `TestDroppedNameThatIsUsedForAMomentLosesNoValue`.

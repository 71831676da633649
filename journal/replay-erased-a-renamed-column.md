# Replay erased an excluded column whose name another had taken

**Found by** the tester of the core and the connectors (a model).

**How it showed.** While MongoDB was live, an excluded column was renamed, and a new one was added under its name. Each row that replay wrote before the leader's next look lost its value, which was nowhere else: 82 of 200.
A swap of two columns' names did the same.

**Cause.** Replay names columns by its plan. A batch checks the table's version under its lock, but that left out the names, and a new version only had the rules read again.

**Fix.** The version covers the columns' names. When it has changed, replay goes on only if the table still starts with the plan's columns.

**Test.** `TestReplayWritesNoColumnThatHasTakenAnothersName`.

**Cost.** Each batch on the way back reads its tables' columns from the catalog. After a column is dropped or renamed, updates of other columns also wait for the leader's next look.

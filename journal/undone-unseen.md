# A change that was undone between two looks left wrong documents

Found by the trial of public bug reports, the design review and the tester of schema changes (all models). Each cutover was accepted.

| How it showed | Cause | Fix |
|---|---|---|
| Two tables swapped names and back, and one's writes went to the other's collection | The log's rows were matched to a table by name | They are matched by OID. Rows under another name have their table copied again |
| An enum label was renamed and back, and documents kept the label from in between | The column's revision is the same afterwards | The plan also has a digest of the labels' `xmin`, and a change of it starts a sweep |
| A column was added, filled, dropped and added again, and documents kept the dropped values | The log names columns, and gives no numbers | A gap in the numbers before a new column starts a sweep |
| One transaction made a partition, loaded it and truncated it, and the rows stayed | Such a truncation keeps the file, and a partition's is not published | The rows that a transaction writes to a table whose partition it made are looked up, and those that are absent are deleted |

The `xmin` is kept apart from the revision. In it, a rename could never be undone, and undoing is the way on after a cutover.
A sweep for every new partition was considered and dropped, since a table with daily partitions would be swept every day.

**Test.** `TestChangeThatIsUndoneUnseenLeavesNoTrace`.

**Cost.** One more query for each partition that a reader first sees written, and a lookup of the rows that its maker wrote. A needless sweep when a column is added to a table whose last column was dropped before the migration.

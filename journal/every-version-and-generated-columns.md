# A generated column cost a short-lived row all its versions

**Found by** the tester of the core (a model).

**How it showed.** 100 rows of an `every_version` table were inserted, updated and deleted. MongoDB got a handful of the 300 writes, and `verify` passed.

**Cause.** The log lacks virtual columns, and before PostgreSQL 18 all generated ones. So each change was completed from the table, and became a delete if its row had gone. A large value that the change left alone was also taken from there, too late.

**Fix.** Such a table keeps each change as it was logged. Where the row has gone or its inputs have changed, the server computes the column's expression from the logged values. A row's latest version still takes the table's own value.

**The same mistake.** The first rows of a new partition are looked up too, since a truncation in their transaction leaves no trace. One that had gone was given as a delete alone. It is now given, and then deleted, so a real delete may show twice.

**Tests.** `TestLogHasEveryVersionOfARowWithGeneratedColumns`, `TestVersionWhoseVirtualColumnCannotBeComputedStopsNoLog`, `TestLogHasTheFirstRowOfANewPartitionThatIsSoonDeleted`.

**What is left.** The log does not have all inputs if one is excluded, or if one is a large value that stayed as it was while another is not. That version gets the present row's generated value, or null.
The value is in neither the log nor the table. `REPLICA IDENTITY FULL` logs it, but is refused beside a virtual column. `TestEarlierVersionHasItsOwnValueOfAColumnGeneratedFromALargeOne` is expected to fail.

**Cost.** One query of the catalog for each batch of such a table, and one for each generated column if the batch has a version that is no longer the latest.

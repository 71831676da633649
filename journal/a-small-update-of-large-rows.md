# A small update of large rows filled a worker's memory

**Found by** the trial of public bug reports (a model).

**How it showed.** One `UPDATE` of a short column in 2,400 rows of 500 kB took a worker from 490 MiB to 1.9 GB.

**Cause.** A batch is bounded by what the log has, which leaves out a large value that did not change. The read-back then fetched every whole document of the batch, and held them all.

**Fix.** Where a side cannot read single columns, the read-back takes about 4 MiB of such rows at a time, by the sizes that it last saw in the table, and keeps none. The same case now peaks at 464 MiB.

A projection in MongoDB's query would also spare the network. It would help one of the three sides only, and was not built.

**Test.** `TestASmallUpdateOfLargeRowsIsReadBackAFewRowsAtATime`.

**Cost.** Such reads come one after another, at most 512 keys each. A table whose rows turn from small to large can still bring 512 large ones once, and rows that differ are read again together.

## Rows of many nulls

**Found by** the tester of the core (a model). One transaction of 60,000 rows with 250 null columns took a worker to 730 to 850 MiB.
A null takes a byte in a row, and its name in a document. A change now counts for at least 32 bytes a column in a batch and in the read-back, and one run peaked at 537 MiB.
The test is `TestRowsOfManyNullsAreBatchedByTheSizeOfTheirDocuments`. Such rows go in smaller batches. The copy of such rows, which was seen at 845 MiB, has not changed.

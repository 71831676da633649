# A small update of large rows filled a worker's memory

**Found by** the trial of public bug reports (a model).

**How it showed.** One `UPDATE` of a short column in 2,400 rows of 500 kB took a worker from 490 MiB to 1.9 GB.

**Cause.** A batch is bounded by what the log has, which leaves out a large value that did not change. The read-back then fetched every whole document of the batch, and held them all.

**Fix.** Where a side cannot read single columns, the read-back takes about 4 MiB of such rows at a time, by the sizes that it last saw in the table, and keeps none. The same case now peaks at 464 MiB.

A projection in MongoDB's query would also spare the network. It would help one of the three sides only, and was not built.

**Test.** `TestASmallUpdateOfLargeRowsIsReadBackAFewRowsAtATime`.

**Cost.** Such reads come one after another, at most 512 keys each. A table whose rows turn from small to large can still bring 512 large ones once, and rows that differ are read again together.

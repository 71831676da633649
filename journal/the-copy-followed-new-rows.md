# The copy of a growing table followed its new rows

**The problem.** A table's last range had no end. Each chunk waits for replay's lag, so [on a cluster](where-the-time-goes.md) with a lag of 20 to 70 s, one table's copy gained 6,000 rows a second for over 300 s while the table grew as fast.
A cap on the rate does the same. Replay brings all those rows anyway.

**The design.** When a copy's scan of PostgreSQL leaves some of an open range unread, it asks for the range's last key, on the same connection, and the rest ends there.

**Why nothing is lost.** That answer is a reading of the stretch above the key, after the low watermark, which found no row. It is a chunk like any other, read out of turn, and an empty chunk has nothing to load.
A row that comes into that stretch later is in the position of one that comes into a range already read. That includes a row whose key changes, and whose long values the log leaves out.

| After | The end is |
|---|---|
| A new worker or leader | In the task's saved range. If it was not saved, it is asked for again, which only copies more |
| A split of the task | The end of its last part |
| `recopy`, a truncation, or a shard that lost data | Asked for anew by the new job, after its own low watermark |

| Option | Verdict |
|---|---|
| The leader asks for every table's last key before it queues the tasks | 900 more queries before the first row moves, though a table of one chunk needs none |
| **The first scan asks** | Chosen. One descent of the index for each table of several chunks. A range that begins late also copies the rows that came meanwhile, which is more work, but ends |

**Test.** `TestCopyOfATableThatGrowsFasterEnds` did not end in its time without this. `TestFiniteScanLeavesLaterKeysToTheLog` has the scan alone.

**What is left.** Keys that rise in the middle of the table, as under a key of region and serial number, are still followed for as long as they come faster than the copy goes. A range cannot name the gap before a key, only after one.
The built-in row store serves a job from one checkpoint, and was not changed.

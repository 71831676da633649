# Rows that turned large took a worker's memory, or stopped a lane

**Found by** the review of [an earlier fix](a-small-value-swelled-without-bound.md), which left replay's own lookups unbounded. The hang was found by reading while fixing that.

**How it showed.** Lookups were cut by their number of keys. A change of 150 bytes can stand for a row of megabytes, so 256 moved keys could take 3 GiB.

| Lookup | Its room | When the rows do not fit |
|---|---|---|
| PostgreSQL's log, for moved keys and generated columns | 32 MiB a batch | The reader opens the log again after its last batch, with an eighth as many such rows in each. It then aims at 8 MiB, and at most doubles |
| The way back, for partial rows and stored families | 48 MiB | The lane halves its batch |
| The read-back of single columns | 16 MiB beyond twice what is expected | The rows are read whole, a few at a time |
| The sweep's span on MongoDB | 48 MiB beyond what is expected | The span counts as crowded, and takes two passes |
| Any other on MongoDB that names no room | The same | It fails |

**The hang.** On a sharded target a follower tries a failed read again by itself. It took the lack of room for such a failure, and asked again for ever with the room that had been refused. Its lane then stood. That error now goes to the caller, which reads in parts.

**Rejected.** Cutting the log's batch where it stands would save the reopening. But by then its doubts and roots have been worked out for the whole.

**Cost.** A reopening of the log, at most three in a row, when rows turn large. Batches with such rows are smaller where they exceed 32 KB each. Not timed.

**Left.** These hold their rows as before: a meeting's batch and a single change, which cannot be cut; the 512 rows that the way back recalls for a table with `every_version`; and a control node's lookups for `repair` and `recopy`.

**Tests.** `TestLogOfMovedRowsThatAreLargeComesInBoundedBatches`, `TestAFollowerThatOutlastsFailuresReadsRowsThatTurnLargeInParts` and `TestLookupOfRowsThatHaveTurnedLargeIsBounded`, which took over from `TestLookupThatIsGivenNoRoomIsBounded`.
The lane's halving has a test. The rooms of the way back and of single columns have none of their own.

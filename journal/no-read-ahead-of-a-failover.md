# A failover undid what had been read ahead of the log

**Found by** a tester (a model), with an asynchronous standby that was set up as the manual says.

**How it showed.**

1. A table had a generated column that the log lacks. After the promotion MongoDB lacked one row and had another in a version that never existed, and the cutover was accepted.
2. A failover during a staged table's re-reads halted with "the source has lost data", though the target had nothing that the source lacked.
3. A failover during a copy left drift that only `repair` ended.
4. A `DROP COLUMN` that the failover undid had already been followed, so every document had lost its field.

**Cause.** PostgreSQL gives a failover slot's reader only what the standbys in `synchronized_standby_slots` have. Queries see more. Only the reads of embedded rows waited for those standbys, as a side effect of moving the bookmark.
A change that was completed from the table took no watermark at all. A re-read stored its watermark in the cursor at once. A chunk's rows were held to a position that the new timeline reused, and the rows that it lacked were held to nothing.

**Fix.** Every read with a watermark ends in `wal.Kept`. It takes the log's end, waits until those standbys have it, and fails if the primary's term has ended since before the read. A watermark is thus always a place that both timelines share.
The log's own lookups go through it too, and their batches carry the watermark as `Seen`, so a restore is noticed as well. The bookmark no longer waits for anything.
So does the leader's reading of the catalog, once it has found something to follow.
A standby that has been away for 15 s fails the read with the way on. On a closed side it is passed, as the log passes it.

| Option | Verdict |
|---|---|
| Wait in each move of the bookmark, for all tables | Not built. It covers neither chunks nor a read of the old primary whose watermark comes from the new one |
| On a new timeline, drop what is held and sweep the ranges past the fork | Not built. It needs a durable watermark for each range, and repairs what need not break |
| One wait for each batch of the log | A batch has at most 256 completed changes, so a standby 0.5 s behind would allow 512 a second |
| **One wait for all the batches that can be finished in the time of the last wait, up to 16 MiB** | Chosen |

**Test.** `TestNoReadIsAheadOfWhatAPromotionKeeps`, `TestReadOfAFormerPrimaryGetsNoWatermark`, `TestSchemaChangeThatAFailoverUndoesIsNotFollowed`. An early form of the first hung: a walsender waits for the standbys to reach the log's end of the moment, and not only the commit that it is about to send.

**Cost**, counted and not timed. Without `synchronized_standby_slots`: one round trip for a batch of the log that has lookups. With it, each chunk and each such group of batches also waits for the standbys' lag.
A task of the copy then reads at most 4 MiB for each lag, which is 80 MiB/s at 50 ms. A table with an unlogged generated column replays at no less than half its former pace while 16 MiB outlast the lag.
While a standby of a live source is away, `recopy`, `leave` and the following of DDL fail with the way on.

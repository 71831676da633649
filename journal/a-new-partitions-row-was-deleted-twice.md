# A row of a new partition was deleted twice

**Found by** the review of the manual's limits (a model).

**How it showed.** With `every_version`, a row was inserted in the transaction that made its partition, then updated and deleted. The log gave a delete after the insert too.

**Cause.** Such a transaction can truncate the partition with no trace, so its rows are looked up. One that had gone by then was taken for truncated.

**Fix.** A later update or delete shows that the row was still there.

That change may be in a later batch. The delete cannot wait for it, since a reader that starts again after the insert would not know that it is owed. So the reader looks ahead.

**The first look ahead** read through a temporary copy of the slot. It ended after 20 s or 500,000 changes, and needed two free slots. Past that it guessed, and in one full run of the suite the guess failed the test.

| Way to end the guess | Outcome |
|---|---|
| Publish by leaf partition, which puts the truncation in the log | Not built. A row then names only its partition, and once that is dropped or detached nothing says whose it was. Attached partitions order their columns as they like, and a running migration's log would have both forms |
| A second publication by leaf, for truncations alone | Not built. The server sends a table's changes in one form, that of its highest published ancestor |
| Write the owed delete to the log, for the reader to meet later | Not built. It could land after a switch's freeze |
| **Read ahead on the reader's own stream, and start that again** | It needs no slot and has no deadline |

The look ahead keeps only the doubted rows, each with its next change. It looks up those that have none, and then reads on to the log's end as of that lookup, so each row is present, deleted or truncated for certain.
It takes up to 500,000 rows of any new partitions on its way, so one pass serves many batches. More take another pass.

**Cost.** When such a row is gone, replay waits while the backlog is decoded a second time.

**Tests.** `TestRowOfANewPartitionIsDeletedOnce` and `TestEachRowOfALargeNewPartitionHasItsOwnHistory`. `TestLogHasTheFirstRowOfANewPartitionThatIsSoonDeleted` used to expect the second delete.

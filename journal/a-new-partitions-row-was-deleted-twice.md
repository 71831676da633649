# A row of a new partition was deleted twice

**Found by** the review of the manual's limits (a model).

**How it showed.** With `every_version`, a row was inserted in the transaction that made its partition, then updated and deleted. The log gave a delete after the insert too.

**Cause.** Such a transaction can truncate the partition with no trace, so its rows are looked up. One that had gone by then was taken for truncated.

**Fix.** A later update or delete shows that the row was still there.

That change may be in a later batch. The delete cannot wait for it, since a reader that starts again after the insert would not know that it is owed. So the reader looks ahead, through a temporary copy of the slot.

**Cost.** When such a row is gone, replay waits while the backlog is decoded a second time.

**What is left.** That look ends after 20 s or 500,000 changes, and needs two free slots. The row then counts as truncated, as before.

**Test.** `TestRowOfANewPartitionIsDeletedOnce`. `TestLogHasTheFirstRowOfANewPartitionThatIsSoonDeleted` used to expect the second delete.

**Still open.** In a full run of the suite the test failed. Its server was shared, and the look ahead has 20 s to decode every database's log. The test now has a server of its own, and its last step, which is expected to fail, forces the bug by taking the free slots.

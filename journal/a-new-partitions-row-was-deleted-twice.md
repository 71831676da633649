# A row of a new partition was deleted twice

This bug is fixed within one batch of the log, and is otherwise open. **Found by** the review of the manual's limits (a model).

**How it showed.** With `every_version`, a row was inserted in the transaction that made its partition, then updated and deleted. The log gave a delete after the insert too.

**Cause.** Such a transaction can truncate the partition with no trace, so its rows are looked up. One that had gone by then was taken for truncated.

**Fix.** A later update in the same batch shows that the row was still there.

**What is left.** An update in a later batch. The delete cannot wait for it, since a reader that starts again after the insert would not know that it is owed.

**Test.** `TestRowOfANewPartitionIsDeletedOnce`, whose second half is expected to fail.

# A rollback gave a removed child's number again

**Found by** the tester of the core (a model).

**How it showed.** A driver pushed lines 6, 7 and 8 into an invoice, and pulled each again. After the rollback the lines' `bigserial` gave 6. It needed only that both writes fell into one batch.

**Cause.** Replay writes the difference between a stored family and its last version. Of the versions that were folded away it counted only the root's own numbers. A flat table's key is counted by its delete, and such a child has none.

**Fix.** The children that only a folded or refused version has are counted too, with their keys. A number that the stored row already has still counts as imported.

**Test.** `TestSequencePassesTheNumbersOfChildrenThatWereSoonRemoved`, for a child and a great-grandchild. Without the fix the sequences gave 22 and 1, and with it 31 and 41.

**Cost.** One comparison with the last version for each folded version of a family whose children have a sequence. A child that all versions share is not looked up. It was not timed.

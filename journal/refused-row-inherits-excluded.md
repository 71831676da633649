# A new row could get a deleted row's excluded value

Found by the tester of schema changes (a model).

**How it showed.** A document was deleted and written again in one batch, and PostgreSQL refused the new row. Once it was mended, the row had the old one's password hash.

**Cause.** The deletion was folded into the refused write, and left out with it.

**Fix.** In a table with excluded columns the deletion stays in the batch, as it would have in a batch of its own.

**Still open.** If both writes come while the table is halted, replay passes over them, and `recopy` cannot tell the new document from an update.
Replaying only the deletions would change a copy that a halt is meant to keep, under a key that may have changed.

**Tests.** `TestNewRowThatIsFirstRefusedGetsNoExcludedValue`, and `TestNewRowOfAHaltedTableGetsNoExcludedValue`, which is expected to fail.

**Cost.** None.

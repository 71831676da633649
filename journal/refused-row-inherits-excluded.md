# A new row could get a deleted row's excluded value

Found by the tester of schema changes (a model).

**How it showed.** A document was deleted and written again in one batch, and PostgreSQL refused the new row. Once it was mended, the row had the old one's password hash.

**Cause.** The deletion was folded into the refused write, and left out with it.

**Fix.** In a table with excluded columns the deletion stays in the batch, as it would have in a batch of its own.

**In a halted table** replay passes over both writes, and `recopy` cannot tell the new document from an update. So replay notes the keys of those deletions in PostgreSQL's own schema,
and the sweep that brings the table over ends by having the lanes write each as a new row. A note counts only until the next switch, after which the row may have a value of its own.
Replaying the deletions at once was the other way. It would change a copy that a halt is meant to keep, and make every table wait for one that is locked or has another key.

**Still open.** A `recopy` of everything starts from the head of the log, so a deletion that replay had yet to read is never noted. It is the way on from a log that is lost or unreadable, and cannot depend on reading it.

**Tests.** `TestNewRowThatIsFirstRefusedGetsNoExcludedValue`, `TestNewRowOfAHaltedTableGetsNoExcludedValue`, and `TestNewRowThatReplayNeverReadsGetsNoExcludedValue`, which is expected to fail.

**Cost.** A row in PostgreSQL for each deletion from a halted table with excluded columns, and a write for each at its `recopy`.

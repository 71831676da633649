# A new row could get a deleted row's excluded value

Found by the tester of schema changes (a model).

**How it showed.** A document was deleted and written again in one batch, and PostgreSQL refused the new row. Once it was mended, the row had the old one's password hash.

**Cause.** The deletion was folded into the refused write, and left out with it.

**Fix.** In a table with excluded columns the deletion stays in the batch, as it would have in a batch of its own.

**In a halted table** replay passes over both writes, and `recopy` cannot tell the new document from an update. So replay notes the keys of those deletions in PostgreSQL's own schema,
and the sweep that brings the table over ends by having the lanes write each as a new row. A note counts only until the next switch, after which the row may have a value of its own.
Replaying the deletions at once was the other way. It would change a copy that a halt is meant to keep, and make every table wait for one that is locked or has another key.

**A `recopy` of everything** starts from the head of the log, and so missed the deletions that replay had yet to read. Its reset now first reads the log from the old cursors, or from the cutover if a restore has removed them, and notes them in the same way.

**Still open.** If that part of the log is lost, nothing shows the deletion. A document that was deleted and made again then leaves both databases as an update to the same values would.
The update must keep the excluded values, which have no other copy, so no rule is right for both. They are kept.

**Tests.** `TestNewRowThatIsFirstRefusedGetsNoExcludedValue`, `TestNewRowOfAHaltedTableGetsNoExcludedValue`, `TestNewRowThatReplayNeverReadsGetsNoExcludedValue`, and `TestNewRowWhoseLogIsLostGetsNoExcludedValue`, which is expected to fail.

**Cost.** A row in PostgreSQL for each such deletion from a table with excluded columns, and a write for each at its `recopy`. A `recopy` of everything after a cutover reads the backlog once.

# MongoDB takes a value that is too long for PostgreSQL's index

**Open. Found by** the tester of the core (a model).

**How it shows.** 3,200 random characters in a key or an indexed column are `invalid` while PostgreSQL is live (54000). After the cutover they are taken, and block a rollback by their key. v0.3.0 does the same.

**Cause.** Nothing but PostgreSQL checks the limit on a B-tree's entry, which is about 2,700 bytes.

**What was tried.** No fix. The limit applies after PostgreSQL's own compression, so a check of the length would refuse long values that both sides take today.

**Test.** `TestTextTooLongForAnIndexGetsOneAnswerOnBothSides`, which is expected to fail.

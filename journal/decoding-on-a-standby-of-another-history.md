# The log could be decoded on a standby of another history

**Suspected by** a tester of PostgreSQL (a model).

**How it showed.** A server that is started from a copy of the primary's files keeps its timeline. A standby of that server passed every check, and Tidemark made its slot there.
No wrong change was seen: the reader also needs the two logs to be of about one length, four times a second.

**Fix.** Before the slot is made, the standby must replay a [beat](a-standby-of-another-history.md). The timeline's number then shows any later fork.

**Test.** `TestLogIsNotDecodedOnAStandbyOfAnotherHistory`.

**Cost.** One small commit each time that decoding moves to a standby.

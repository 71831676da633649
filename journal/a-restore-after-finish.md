# A restore after `finish` undid what had come before it

**Found by** the tester of the operator's tools (a model). The source's case was found by looking for the same mistake, and by a second tester (a model).

**How it showed.** MongoDB was put back to between the cutover and `finish`. The collection of a table that had left was open again beside PostgreSQL's table, and took writes that nobody would see. No gateway gave a number any more, since the sequence was closed and its counter did not know. `accept-loss` mended neither. A restored PostgreSQL had its tables closed again, but not its sequences.

**Cause.** The chore that closes such collections ran only during a migration. That a sequence had been handed over was stored only on the two sides, and done only once.

**Fix.** The warden closes the collections of the tables that left a finished migration, as soon as it sees the target back in it, and again before it ends that migration once more. The control nodes' mark of a sequence now says that it was handed over, and has all that its counter needs. A gateway that meets a counter which does not know makes it again from the mark, or else from the sequence's comment. The warden closes a restored source's sequences by the same marks.

To run the hand-over again from the leader was the first idea. It needs PostgreSQL, which may be gone, to tell the sequences that were left open from the rest. It would also miss a backup from the moment when the target has ended and a sequence is still held.

**Tests.** `TestRestoreAfterFinishIsReconciled` and `TestACounterThatIsRestoredToBeforeFinishIsRegained`.

**Cost.** One more call to a control node for each block of a sequence that has no counter of its own. The restored collection is open until the leader's next look, every 2 s, or up to 30 s after a long outage.

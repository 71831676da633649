# A restore of the closed source undid the live target's checks

**Found by** the tester of the operator's tools (a model).

**How it showed.** After a cutover a deploy added `CHECK (bal >= 0)` and dropped a cap. PostgreSQL was restored to before that, and `recopy` exited 0. MongoDB then took an overdraft, and refused a valid balance.

**Cause.** `recopy` refuses to follow a restored table that would undo columns, types or indexes. Checks came to the target later, and were never added to that comparison.

**Fix.** They are compared both ways, by their conditions and their columns' names, since a restore from a dump renumbers columns. The way on is as for the rest: make the change again, or accept the loss.

**Cost.** None.

**Test.** `TestClosedSourceThatIsRestoredToOtherChecksLeavesTheTargetItsOwn`.

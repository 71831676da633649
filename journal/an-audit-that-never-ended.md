# An audit of over 30 s never ended, and blocked the rollback for good

**Found by** the tester of the core (a model).

**How it showed.** After a cutover replay missed a row of a large table, as it may after a restart. Every rollback was then refused with "the proof is not current".

**Cause.** The audit that settles a miss ran as one of the leader's repeated looks, which get 30 s. It was cut off, and began again at the table's first page.

**Fix.** Only each of its steps has a deadline. A rollback still waits for the audit, which is what keeps a deleted row from coming back.

**Test.** `TestALongAuditOfAMissEnds`, with a simulated table that takes two minutes.

**Cost.** None.

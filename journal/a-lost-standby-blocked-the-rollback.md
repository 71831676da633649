# A lost standby blocked the rollback under a false cause

**Found by** the tester who worked from public reports (a model).

**How it showed.** Under the failover setup the standby died. The rollback was refused, with words that a database had stopped answering and that it would go on by itself.

**Cause.** PostgreSQL holds the reader back for each slot in synchronized_standby_slots, and nothing looked at those.

**Fix.** The rehearsal names the slot and prints the statement that lets go of it. The rollback still waits for that: reading past the standby unasked would cost the slot its failover, and only the operator knows whether that standby may yet be promoted.

**Cost.** One query in each rehearsal, under that setup.

**Test.** `TestRehearsalNamesTheAbsentStandbyThatHoldsTheLogBack`, in which the wait is an expected failure.

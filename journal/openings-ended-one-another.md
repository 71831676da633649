# The openings of one rollback ended one another

**Found by** the tester of the fixes to PostgreSQL's grants (a model). Those fixes had caused it.

**How it showed.** With 900 partitions and ten readers, a decided rollback left both sides closed for 15 s.

**Cause.** A move of the fence ends users' transactions that hold it still, and ended every holder of their lock. Other control nodes join in an opening after 400 ms, and each ended the one before it.

**Fix.** A move ends only those who share that lock, and waits for another move as it did before.

**Test.** `TestMoveOfTheFenceWaitsForAnotherAndDoesNotEndIt`.

**Cost.** None.

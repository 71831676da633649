# Unique values that all moved up by one stopped the way back

**Found by** the tester of MongoDB and the gateway (a model).

**How it showed.** After a cutover, 1 was added to a unique column of 3,000 rows, last row first. Replay to PostgreSQL stopped, for every table.

**Cause.** Lanes meet only once the standby names a collision. Here each lane waited for another's uncommitted delete, gave up after 50 ms, and tried again alone. None ever got as far as a collision.

**Fix.** A lone batch on a table with unique values that has waited once fails with `ErrBlocked`, and its lane calls a meeting. The meeting's one batch has no rival.

**Test.** `TestUniqueValuesThatAllMoveUpComeBack`.

**Cost.** A lock wait on such a table, whatever its cause, now costs one meeting.

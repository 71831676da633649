# With an arbiter, a failover undid a driver's writes

**Found by** the tester of the leads (a model).

**How it showed.** `check` passed a set of a primary, a secondary and an arbiter. After the cutover the secondary was down for a moment and the primary died. Twenty acknowledged inserts were on neither side.

**Cause.** MongoDB's default write concern is `w: 1` in such a set. `check` looked for arbiters only on shards, and for another reason.

**Fix.** The arbiter is not the cause, so `check` and each rehearsal read the default itself, and refuse `w: 1` with the command that mends it. That also covers an administrator who has set it.
A user who may not read the default is refused only where the members would make it `w: 1`. Once MongoDB is live the problem is a warning, since it must not block the rollback.

**Tests.** `TestDefaultsThatLoseADriversWritesBlockAStartAndACutoverButNoRollback` and `TestSetWithAnArbiterHasToShowThatItsDefaultIsAMajority`.

**Cost.** One more command in each rehearsal. An application that names its own write concern has to set the default all the same.

# One dead secondary made a rollback impossible

**Found by** the tester of clients' records (a model).

**How it showed.** With one member of a shard down, every rollback stopped payments for 2.7 s and was given up.

**Cause.** A router passes `killAllSessions` to every member of every shard. It kills on those that it reaches, and then fails with `HostUnreachable`, which the freeze took for a failure of its own.

**Fix.** A kill that fails in that way, or has no answer in 250 ms, is no longer an error. The freeze goes by the primaries' listings, and ends only when they show nothing left.

**Test.** `TestFreezeGoesOnWithoutASecondary`.

**Cost.** None with every member up.

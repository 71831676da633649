# Drift past `max_mismatches` was not listed

**Found by** a reader of the manual (a model).

**How it showed.** Once too many keys differed, the migration halted, and `verify` listed only those on record.

**Cause.** The only list was etcd's, which must not fill up.

**Fix.** Under that halt `verify` goes on to compare each table, a chunk for each page, and prints the keys that are not on record. Nothing is stored.

**Test.** `TestDriftPastMaxMismatchesIsAllListed`, on both pairs. `TestTooMuchDriftHaltsUntilARecopy` now allows for its hot key, which differs once replay has halted.

**Cost.** Such a `verify` reads both sides twice, from the leader and within the throttle. So it takes over 10 minutes on a large database.

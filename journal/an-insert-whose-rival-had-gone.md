# An insert whose rival had gone was told that a trigger dropped it

**Found by** the tester of the core and the gateway (a model). It came with [the second try](untrue-refusals-on-postgres.md) that tells why a write wrote nothing.

**How it showed.** A plain client took and released a lease row in a loop. 6 of 3,238 inserts of that key through the gateway got `invalid`.

**Cause.** `ON CONFLICT DO NOTHING` locks nothing. The rival's row came after one read of the key and went before the other, which looks the same as a trigger that drops the row.

**Fix.** Such an insert is tried eight times before it is refused. Locking the rival's row with `DO UPDATE … WHERE false` would be exact, and needs the right to update, which an insert must not.

**Test.** `TestInsertWhoseRivalComesAndGoesIsTriedAgain`, in which triggers play the rival.

**Cost.** An insert that a trigger does drop runs nine times, and is rolled back each time.

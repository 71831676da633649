# A key that was gone for a moment lost rows

**Found by** the tester of the core (a model).

**How it showed.** One transaction dropped the primary key of a table with `REPLICA IDENTITY FULL`, loaded rows, deleted the duplicates and added the key again. After the cutover MongoDB lacked 100 of 1,100 rows, and `verify` exited 0. `SET id = id + 1` lost all but one.

**Cause.** While two rows have one key, the log's deletion of either is replayed as that of the key. The catalog then looked as before, since the plan noted the key's constraint only where it had a collation.

**Fix.** The plan notes it for every table, and a new one starts the sweep that adds missing rows. Nothing else can differ: two rows stop sharing a key only by a change that deletes it.

**Cost.** A sweep whenever a key is made again while PostgreSQL is live, as when its index is swapped for a fresh one. The upgrade revises each plan once, with no sweep.

**Test.** `TestKeyThatIsGoneForAMomentLosesNoRow`.

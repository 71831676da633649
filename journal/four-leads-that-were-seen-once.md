# Four leads that were seen once

**Found by** the testers of v0.6.0 (models). Each was tried again.

**`history` missed a waiver** just after a change of schema. A revision had one line for each table, and a risk's acceptance borrowed that line only if no table had changed. Of two rules of one table, only the last was noted.
Waivers now have lines of their own. The tests are `TestWaiverStaysWithItsTable` and `TestLargeObjectsWhoseNumbersAreTextBlockACutover`.

**An `updateMany` of 3 M rows** had not come back after 8 minutes. In our one run on five cores MongoDB itself took 7 minutes over it. PostgreSQL lacked 288 rows when it returned, and none 10 s later. We did not time it without Tidemark.

**Cutovers were given up with 40 to 50 ms to MongoDB.** With 50 ms and no traffic, all eight went through. They paused for 1.9 to 2.1 s on a replica set, and 2.9 to 3.1 s on two shards.
There the decision came after 2.2 to 2.4 s of the 2.5 allowed, and the seal took 1.7 s, which is about 34 round trips. Any traffic can tip that over. No shorter seal was built: `TestFarClusterIsSealedWithinThePause` is expected to fail.

**Replay stalled after MongoDB's clock went back 2 hours.** `mongod` did not start under libfaketime, so a small library of our own moved the servers' clock and their timed waits.
A replica set went on in all three runs. On two shards the way back stood still in some runs and took up to 17 s for a write in the others, and one cutover could not be made ready.
Waits that were under way at the step did not end: a `getMore` with a limit of 10 ms was still running after 42 s.
During a stall a plain driver's new change stream got no event in 15 s either, even with notes written to every oplog five times a second. Restarting the router did not help. After a restart of every server, replay caught up by itself.
Tidemark has no other way to read MongoDB's changes, so this is among the limits.

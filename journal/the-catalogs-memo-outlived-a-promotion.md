# The catalog's memo outlived a promotion

**Found by** a run of the whole suite, in the new `TestSchemaChangeThatAFailoverUndoesIsNotFollowed`.

**How it showed.** A `DROP COLUMN` never reached the standby, and the leader rightly [waited for that](no-read-ahead-of-a-failover.md). Half a second after the promotion it followed the drop all the same, and then a "new" column. All 1,000 documents had lost the field, which was reported as drift.

**Cause.** A description of the tables is remembered for as long as the count and the sum of the catalogs' `xmin`s stay the same. A promoted server gives out the lost transactions' numbers again, so another change there can give the same sum. Which change did so in that test was not traced. The first guess was a hole in the wait for the standbys, but the logs showed that wait fail as it should.

**Fix.** The version includes the server's start time. It costs one description after each restart.

**Tests.** `TestDescriptionOfAFormerPrimaryIsNotRemembered` forces the same number on both servers, and fails without the fix. The first test failed 7 of 25 runs without the fix, and none of 30 with it.

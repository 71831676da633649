# A standby's digests hid the long columns

**Found by** a tester (a model), who read the sweep of digests and then counted MongoDB's bytes on the real pair.
In a `verify --full` of 128 MB in rows of 32 kB, MongoDB sent 128.5 MB beside a standby, and 0.7 MB under v0.7.0 or with the fix. No answer was wrong.

**Cause.** A sweep samples its range to find the columns that both sides should hash. The sample was asked for with the sweep's own request, so a standby sent digests, and no column looked long.

**Fix.** The sample asks for whole rows. A range with long columns is then swept by their hashes, as before there were digests. The time that this saves was not measured.

**Test.** `TestSweepOnAStandbyStillHashesLongValues` failed without the fix.

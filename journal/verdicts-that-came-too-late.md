# Verdicts that came too late

**Found by** the tester of the built-in engines (a model).

**How it showed.** 256 mismatched rows of 500 kB were never reported over a link of 200 Mbit/s.

**Cause.** A round waited 3 s and 1.5 ms a key, dropped later answers, and asked again.

**Fix.** A late answer shows that its lane is slow and not dead, so rounds then wait for that lane, for up to twice as long as the answer took and at most 5 minutes.
A lane drops a waiting question once its keys are asked about again, or it would fall ever further behind.
Taking the late answer itself was rejected: its key may have been accused again since.

**Test.** `TestDriftIsReportedHoweverLongALaneTakesOverItsRows`. On the real programs the 256 rows were reported after 23 s.

**Cost.** Other lanes' next questions wait for the slow one.

# A scan blamed the standby for its own hang-up

**Found by** a tester (a model) on the real pair. A sweep met a run of 640 kB rows among small ones, and its worker logged that the standby had failed, with "use of closed network connection". Its scans then went to the primary for a while. No answer was wrong.

**Cause.** A scan whose result is far larger than its chunk closes the socket. The driver learnt of that from its next read, but digests are so short that the whole result had arrived. So the connection seemed open, and the question that proves whom the standby follows failed on it.

**Fix.** The scan closes the driver's connection too, and that question goes over another, as it does after any hang-up.

**Test.** `TestScanThatHangsUpOnLargeRowsKeepsItsStandby` failed without the fix.

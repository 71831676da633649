# A sweep across a switch compared only keys

**Found by** the design review (a model).

**How it showed.** A repeated sweep that crossed a cutover was reported as whole, and missed a row that differed.

**Cause.** A task that sweeps a range reads the live side. Once its side was the standby, the worker had only the comparison of keys for it.

**Fix.** The board drops such tasks at a switch and abandons their table's pass, so that a new one is due. Passes over rows and keys work in either direction, and go on.

**Test.** `TestARepeatedSweepOfRangesBeginsAgainAfterASwitch`.

**Cost.** What that pass had read is read again.

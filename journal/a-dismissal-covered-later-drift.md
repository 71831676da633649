# A dismissal covered later drift

**Found by** the tester of the operator's tools (a model).

**How it showed.** A key drifted, was dismissed and mended, and drifted again. `finish` passed.

**Cause.** A dismissal is a sum over table, key and kind, which the second mismatch had in common with the first.

**Fix.** The sum also covers the revision at which etcd created the mismatch's key. A recheck leaves that as it is, and mending removes the key.

**Test.** `TestDismissalDoesNotCoverAKeyThatDriftsAgain`.

**Cost.** Drift that was dismissed before an upgrade has to be dismissed again.

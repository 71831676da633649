# A damaged row was copied, and served after the cutover

**Suspected by** a tester (a model), and reproduced by a developer (a model).

**How it showed.** Two rows of the row store were silently damaged before `start`. The store refused them to the application, but the copy took them.
`verify` exited 0, and a cutover was allowed onto documents with the wrong balances and good checksums.

**Cause.** A scan did not check rows against their sums. The scrub's finding was closed, since the sides were equal.

**Fix.** The copy leaves out a row that does not match its sum. The sweep then reports it as missing, which blocks the switch until the row is written again or the damage is accepted.

**Test.** `TestDamagedRowThatWasCopiedBlocksTheCutover`, which failed before.

**Cost.** The copy reads each row's sum too, and hashes the row. That was not timed.

**The first fix missed a row that had vanished,** which the tester of the core (a model) showed too. It was absent on both sides, and its id could be inserted again after the cutover.
The copy now accuses each key that has a sum and no row, and such a key equals nothing. A lookup of an absent row costs one more read.

**Not covered.** PostgreSQL keeps no sum of a row, so nothing tells its silent damage from a write.

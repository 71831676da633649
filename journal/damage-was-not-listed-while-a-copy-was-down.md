# Damage was not listed while a copy was down

**Found by** the tester of the core (a model).

**How it showed.** Ten rows were damaged on all three copies of the row store, and one copy was down. `status` showed no drift, and `verify` never returned.

**Cause.** The job that compares a damaged range first mends it. Mending gave up for good on a sound copy, so it had to wait for every peer.

**Fix.** Mending [gives nothing up any more](a-read-served-a-damaged-row.md), so it does not wait. Each pass of the scrub asks the peers again, and reports the range once one has a sound copy.

**The document store waited too,** even for a peer that it did not need. It now copies from any sound peer. If the only one that may be sound is down, it changes nothing, the sides are compared, and each pass reports the range again.
So the scrub no longer repeats a step until its damage is gone, and hands all of that to jobs in turn. `TestDamageIsMendedWhileAReplicaIsDown` failed before.

**Test.** `TestDamageIsSettledWhileACopyIsDownAndMendedOnceItIsBack`.

**Cost.** One call to each peer for each such range and pass.

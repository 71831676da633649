# Damage was not listed while a copy was down

**Found by** the tester of the core (a model).

**How it showed.** Ten rows were damaged on all three copies of the row store, and one copy was down. `status` showed no drift, and `verify` never returned.

**Cause.** The job that compares a damaged range first mends it. Mending gave up for good on a sound copy, so it had to wait for every peer.

**Fix.** Mending [gives nothing up any more](a-read-served-a-damaged-row.md), so it does not wait. Each pass of the scrub asks the peers again, and reports the range once one has a sound copy.

**What is left.** A document shard of three replicas has no brands, so its mend still gives the sound copy up, and must wait: `TestDamageIsMendedWhileAReplicaIsDown` is expected to fail.

**Test.** `TestDamageIsSettledWhileACopyIsDownAndMendedOnceItIsBack`.

**Cost.** One call to each peer for each such range and pass.

# A replica that was refilled from a damaged leader confirmed the damage

**Found by** the tester of the built-in engines' fixes (a model).

**How it showed.** A document shard's leader had silently lost a row. A peer came back with an empty disk and got the leader's snapshot. The two then outvoted the sound replica, and served an insert that it had refused.

**Cause.** [A peer's confirmation](a-refusal-that-the-peers-did-not-share.md) counts only if the peer came by its content on its own. A leader sent its snapshot whatever was in it.

**Fix.** A leader checks its documents against their checksums and sums as it writes a snapshot. If it finds damage, it has the third replica scrub itself before the snapshot is complete.

| The third replica | The leader |
|---|---|
| Is sound | Breaks the snapshot off and gives up the lead |
| Is damaged too, or needs a snapshot itself | Completes it. The copy reports the same damage |
| Does not answer | Breaks it off, logs why, and tries again |

Sending no snapshot under a dispute was the first idea, and was not built. A leader that has lost a row which no command has met is in no dispute, and a sound leader may be in one.

**Test.** `TestReplicaIsRefilledFromADamagedLeaderOnlyIfNoPeerIsSound`. Its case with a sound peer failed before. The other two show that a shard with no sound replica is still refilled.

**Cost.** A snapshot computes each document's checksum once more. From a damaged leader, a refill takes a snapshot in vain, a peer's scrub and an election, and it waits while the third replica is down.

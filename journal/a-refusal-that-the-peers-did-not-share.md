# A leader refused a write that its peers applied

**Found by** the developers (models), who had written it down as a limit.

**How it showed.** A document shard's leader had silently lost an account, and the scrub had yet to find that. It answered a payment with "the row does not exist". Both peers applied the payment, and after the mend it was there.

**Cause.** Every replica runs each command against its own bytes, and the leader's result was the answer. Nothing on one replica tells a lost document from one that never was.

**Fix.** Each replica remembers, for its latest 16,384 commands, which transactions failed for want of a document. Before a leader gives such a result, it asks both peers, and needs one that had the same misses in that command.
If neither had, the outcome of the call is unknown. Looking the key up on a peer would not do, since later commands may have changed it.

**Tests.** `TestLeaderThatHasLostADocumentRefusesNothingThatItsPeersApply`, and for ordinary use `TestWriteOfADocumentThatNeverWasIsRefusedWhicheverReplicaIsDown`.

**Cost.** A batch with an update or increment of a missing row waits for one more round trip within its shard, and for a peer to apply it. If no peer has within 5 s, its outcome is unknown. Other batches wait for nothing. This was not measured.
Each node keeps 256 KiB for it, and serves one more call, `Confirm`.

**Still open.** Such a leader still answers a read with no row, and accepts an insert that its peers refuse: `TestLeaderThatHasLostADocumentAcceptsNoInsertThatItsPeersRefuse`, expected to fail.
The same check would close the second, at a round trip for every insert, and the first would need a second replica's read of every miss. Neither was built.
Pebble's and the pages' checksums stop a replica that reads rotten bytes, so this takes damage that gets past them.

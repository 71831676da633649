# A leader refused a write that its peers applied

**Found by** the developers (models), who had written it down as a limit.

**How it showed.** A document shard's leader had silently lost an account, and the scrub had yet to find that. It answered a payment with "the row does not exist". Both peers applied the payment, and after the mend it was there.
It also read the account as no row, and acknowledged an insert of its key that both peers refused. A document that it alone had silently changed was served as it was.

**Cause.** Every replica runs each command against its own bytes, and the leader's result was the answer. Nothing on one replica tells a lost document from one that never was.

**Fix.** A result that rests on a document which is absent, or fails its checksum, is given only once a peer confirms it.

| Call | The peer confirms | If none does |
|---|---|---|
| A command | That it had the same outcomes and as many effects. Each replica keeps a digest of its latest 16,384 commands | The outcome is unknown. If both peers differ, the leader falls silent for 2 s, so that one of them leads and a retry gets the right answer |
| A read of single keys | That it lacks them too, at the leader's index or later | The read goes through the log as a command, since the peer may only be further on |
| A read of several keys, or of a changed document | It goes through the log at once: a later state would not prove one snapshot | As for a command |

The first fix covered only the refusals, with a digest of which transactions had missed.

**Tests.** `TestLeaderThatHasLostADocumentRefusesNothingThatItsPeersApply`, `TestLeaderThatHasLostADocumentAcceptsNoInsertThatItsPeersRefuse` and `TestLeaderReadsNoDocumentThatItAloneHasLostOrChanged`, which all failed before.
For ordinary use, `TestWriteOfADocumentThatNeverWasIsRefusedWhicheverReplicaIsDown` and `TestReadOfADocumentThatNeverWasLogsNothing`.

**Cost.** With three replicas, a batch that inserts, or meets a missing row with anything but a `put`, waits for one more round trip within its shard, and for a peer to apply what the leader has.
If no peer has within 5 s, its outcome is unknown. Other batches, replay and the copy wait for nothing. Each node keeps 256 KiB for it, and serves one more call, `Confirm`.
On one 32-core AMD EPYC machine, with two shards, 5,000 writes a second of which 2,000 were transfers, and 10,000 reads, the transfers' p99 was 11.4 to 21.2 ms before and 11.4 to 12.9 ms after, in three runs each.
The store took 9.3 to 10.2 cores before, and 10.1 to 10.7 after. Only some of those writes were inserts, and it was not measured across machines, where the round trip is longer.

## What a replica made of the loss

A replica that has run a write against a lost document stores the result under a good checksum. If it came to lead before it was mended, it served that, such as an insert that had been refused.
So did a leader, to a read that came before its peers had judged the insert, or after neither had.

**Fix.** No answer rests on anything that a peer has not confirmed.

- A new leader logs a command at which every replica notes a digest of its collections' sums and its intents. Reads, commands and the change log wait until one peer has the same.
- From then on it keeps the commands that had doubts and are not yet confirmed, and a hash of each key written since the oldest. An answer on such a key waits for them. If a caller goes away first, the leader compares again.
- A mend takes a sound replica's sums before the documents are right. Such a sum is marked, and matches no other replica's until a scrub has found it right.

| The peers | The leader |
|---|---|
| One agrees | Serves |
| Both have the same other digest | Gives up the lead |
| One differs and the other is down, or all three differ | Has each answer confirmed, reads through the log, and compares again every 250 ms. Only the keys that differ get no answer |

Stopping the shard when two differ was the first idea, and was not built: an election mostly follows the loss of one of the three, so damage to either of the others would stop every key.
Sending each read of an unconfirmed key through the log was not built either, since a hot key nearly always is one.

**Tests.** `TestReplicaThatWentOnFromALostDocumentServesNothingThatWasRefused`, with both peers and with one, and `TestReplicaThatIsHalfMendedServesNothingThatFollowedFromItsLoss` failed before.
`TestLeaderVouchesForNothingThatNoPeerHasConfirmed` has the leader's own commands.

**Cost.** With three replicas, a failover takes one more commit, and a peer must have applied it. While an insert is being confirmed, a later write other than a `put` waits for that, and so do a read of a key written since and the change log.
Each node keeps 128 KiB more. An earlier program takes the new command for one that does nothing, so a new leader with only such peers has each answer confirmed.

## Its change log

A mended replica's change log kept what it had made of the write, and replay carried that to the standby once it led. It now notes how far that log is in doubt, and has a peer answer for that part.
Logging the right documents after a mend was not built, since replay would still have written the wrong version first.
`TestMendedLeaderGivesReplayNoInsertThatWasRefused` failed before. It costs one point read for each call that reads the log.

Before the mend, with the third replica down, no majority says which of two is right, and the leader's log was read on. But the one that has gone on from damage fails its own scrub.
So a leader that no peer agrees with now scrubs itself, and then its peers, and the change log is read from the first that is sound. If none is, it is the leader's, and the proof reports the standby's row.
`TestDamagedLeaderWithOnePeerGivesReplayNoInsertThatWasRefused` failed before. Replay from that shard waits for those scrubs, which are not throttled.

A store of one replica has [no peer to ask](a-read-served-a-damaged-row.md).
Pebble's and the pages' checksums stop a replica that reads rotten bytes, so all of this takes damage that gets past them.

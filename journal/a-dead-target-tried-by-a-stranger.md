# A dead target, tried by someone who did not write the way out

**Tried by** a tester (a model) who wrote none of the code.

## Question

Does `rollback --without-target` open the source within 10 s on balanced books, with every acknowledged write there or in `stranded`, and is none applied twice?

## Method

Scripts that are not in the repository followed the runbook, under recorded transfers through two gateways and, on the real pair, plain drivers.
Each round had a cutover, a fault, the rollback, the target's return, `stranded`, `--apply` (killed three times, then twice at once), and `dismiss`.
The faults were a killed or frozen shard or target, with a lost or sleeping worker, a failover, a cut-off gateway or a killed leader. The target came back early, late, twice or from an old backup.
Three cores served everything, at up to a few hundred requests a second.

## Results

| Pair | Rounds | The source took a write within | The oldest stranded write, before the fault |
|---|---|---|---|
| Built-in, with one and three replicas | 19 | 5.0 s | 0.07 s |
| PostgreSQL and two shards, of one and three members | 17 | 6.3 s | 0.91 s, but for the fourth find |

An acknowledged write was missing from both the source and the list only after a restore from a backup, and the list then said that it was incomplete.

## Finds

**`--apply` made half a payment.** The target came back from a backup. The spool held one shard's leg of a transfer above the cut, and the other leg was gone. The list took that leg for a transaction, and the source's books were off by its amount, on both pairs.
Nothing says how many parts a transaction had, so `--apply` now makes none from a list with a gap. That also leaves out the whole ones.

**A gateway went back to the target, and served stale reads.** A frozen shard woke within the rollback's 2 s, so the target was left frozen under the rollback's own attempt, and a frozen side serves reads.
The gateway had acknowledged writes on the source when it answered two reads from the target. A request that it holds makes it try a read on the other side, and take that side for live if the read passes.
It now asks the target for a later attempt than the last one that it knows to have made the source live. Inferring that from a write which the source has served would need no word from the control nodes, but a table outside the fence would then shut a live target out for good.
A gateway that is cut off learns it from the source's fence, which it reads twice a second. The simulation could not see this, since it excuses stale reads until the list is checked.

**`--apply` refused ordinary payments.** Four of seven payments with two legs broke their foreign key. The shards logged the parent between its children, and neither that order nor its opposite passes. Inserts and deletes are now sorted by the source's foreign keys.
A transaction in which two rows trade a unique value is still refused, with that reason.

**A restored MongoDB listed a payment that the source had.** It was acknowledged as the backup was taken, 8 s before the fault. Most likely it was prepared in the backup, and was committed and logged again after the restore.
`--apply` makes none from such a list, and the list and the runbook now say so.

## The changed tests

Every existing test that was changed with the spool, embedding, claims and the copy was read. One had become weaker: the validator's property test gave half its draws to shaped documents. It now makes all of them for each kind.

## A long pause on starved cores

Seven MongoDB servers, the cluster and a run of other tests shared three cores, and a worker was killed in a rollback. That was given up while it set the write block, and reopening the target took 5.1 s.
Writes through the gateway paused for 4.4 s, and plain drivers for 7.7 s, which is over the promised 5 s. No write was lost. The cause was not traced further.

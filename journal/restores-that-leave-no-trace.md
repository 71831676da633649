# Restores of a live built-in shard that leave no trace

**Found by** the developers (models), who had written them down as limits.

**How it shows.** `TestRestoredShardIsNotServedByAGatewayThatMissedItsLastWrite`, expected to fail, has a gateway serve an old balance in three cases:
the writer restarted before its mark was saved, the reader is cut off from the control nodes, or their disks went back too. A shard of which no mark was ever taken is the third case.

**Why they stay.** In each, every disk and process that the gateway can reach is exactly as it would be had the write never been made. It must serve in that history, so it serves in this one.
Only other rules of service can change that:

| Case | It would take | Which breaks |
|---|---|---|
| The writer restarted | Each acknowledgement waits until etcd has its mark | Writes go on without the control nodes, and at the engines' own rate |
| The reader is cut off | A gateway serves a restarted shard only after a word from the control nodes | A gateway that is running needs no control node |
| The control nodes went back too, or no mark was taken | Nothing can | |

A live PostgreSQL or MongoDB that loses a write before replay has read it is the last case too.

**The proof.** Take two runs that are alike until a backup is made of every replica of a shard. In the first, a gateway then has a write acknowledged, and in the second nobody writes. In both the shard is then stopped and put back.
The write changed only the shard's disks and the writer's memory, and whatever the writer has told since. The restore undoes the first, and each case above erases the rest or puts it out of the reader's reach.
So the reader gets the same messages in both runs, and gives the same answer. In the second run the old balance is right, and the rules in the table's last column demand that it is served.

Nor can the shard see the restore itself, by its files' inodes or times. A snapshot of a volume keeps those, and a healthy store that is moved changes them.

So the third case has no fix. The first two have one only at the price in the table, which is that a healthy store stops serving whenever no control node can be reached. That was not built.
A disk of another store is [another matter](a-log-without-epochs-held-every-mark.md).

# Restores of a live built-in shard that leave no trace

**Found by** the developers (models), who had written them down as limits.

**How it shows.** `TestRestoredShardIsNotServedByAGatewayThatMissedItsLastWrite`, expected to fail, had a gateway serve an old balance in three cases:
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

So the third case has no fix. The first has one only if no write is acknowledged while no control node leads, or if a cluster that was killed whole waits for an operator. Both are promised not to happen, so it stays a known issue.

**The second is fixed.** A shard that answers in a new epoch is asked whether any replica has run since the gateway's mark. If none has, the gateway withholds the answer until it has heard the control nodes, and the shard has shown their mark.
Waiting at every new epoch was the first idea, and would have made each election depend on the control nodes.

To serve on where the control nodes do not answer, as the release before did, was coded and run against that test. The restarted shard gave the right balance, and the restored one the balance from before an acknowledged write. By the proof above the gateway cannot tell them apart, so the wait stays.

**So is a primary on an old disk,** which took writes until a storage node's report showed its loss. After a start it now waits for every storage node's report, or for 1.5 s after the first.

**Tests.** `TestGatewayThatIsCutOffServesARestartedShardOnlyAfterAWordFromTheControlNodes`, `TestGatewayThatIsCutOffServesAShardThatHasOnlyChangedItsLeader` and `TestPrimaryWithAnOldDiskIsNoticed`.

**Cost.** While a gateway reaches no leading control node, it does not serve a shard whose replicas have all restarted, and its first write there has an unknown outcome. A primary that starts holds transactions for up to 0.5 s, or 2 s if a storage node is down, and takes none while all are.

**The first is fixed for a gateway that is stopped.** It used to drop the marks since its last trade, and `down` stopped the control nodes before it. On the real programs, a write, `down` and a restore served the old balance.
A gateway now has the leader save its marks after its last answer, and `down` stops the gateways first. `TestShardThatLacksTheLastWriteBeforeDownIsNotServed` failed before. A gateway that reaches no leader takes 2 s longer to stop.

**For a gateway that is killed, the table's fix was built and dropped.** Each answer with a new mark waited for one shared save in etcd.
In one run each of `bench migrate`, with two shards, 2,000 writes and 4,000 reads a second on a busy machine, a write's median went from 4.3 to 22.8 ms, and a read's from 2.8 to 19.7 ms. The control nodes went from 0.4 to 1.9 cores for two gateways.
And it must either stop all traffic while no control node leads, or leave the loss open just then.

A disk of another store is [another matter](a-log-without-epochs-held-every-mark.md).

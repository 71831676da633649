# Transfers commit in one round through the sequencer, and other writes to hot keys go between its groups

**Problem.** With [the first design](transactions-across-shards.md), three replicas could not carry 80,000 writes and 400,000 reads a second once 30% of the writes spanned shards.
Transfers had a p99 of 1 s, and took that of other writes from 70 ms to over 500. The goal was at most twice the p99 of writes within one shard.

## Why transfers slowed everything

A *round* is a call to a shard's leader, a sync on two replicas, and the applying of the entry. The table gives the most that a call waits, in rounds.

| | Before | Now | Least possible |
|---|---|---|---|
| The sequencer's cycle | 3: intend, decide, settle | 1 | 1 |
| A write to a hot key | 3, or 4 if it was first refused | 2 | 1 |
| A transfer between cold keys | 2 | 2 | 1 |
| With one hot end | 4 | 2 | 1 |
| With two | 5 | 2 | 1 |
| Keys put in Pebble for a transfer, beside its documents | 4 | 4 for each shard of a whole group | |

- **Hot keys were locked for two rounds in three,** and a batch waits for the last of its keys. So every batch with a hot key waited.
- **A gateway forgot each second that a key was locked,** and learned it again from a refusal. That cost a round for enough calls to reach the p99.
- **A gateway spaces its batches by the square of how many are running.** A batch that waited for a lock looked like a busy shard.
- **Reads waited for any intent that was applied before they ran,** even one that came while they confirmed the leader.
- **Applying was serial, and 60% of it was reading keys.** A holder read them twice.
- **12% of the shards' CPU stepped over tombstones.** When a file of pages is given up, each search for a key with no document passed all of its removed index entries. They are now compacted away.

## The design

1. **One round.** Every shard of a group logs its intent at once, and the group has committed when all have. The alternative was to keep two rounds and decide on the sequencer's own shard, which we put at a cycle half as long again, and did not build.
2. **Turns.** A leader holds a write to a group's keys until it has logged that group's settling, and holds the next group until it has logged the write. All three share a sync.
3. **On up to 15 shards every small transfer is sequenced.** Those with no hot key have their own groups. A larger store keeps the first design's choice, since a group calls every shard that it touches. We did not measure where the two cross.
4. **A read ignores intents that were applied after it arrived,** if the leader's term has not changed. So its wait overlaps the confirming of the leader.
5. **Keys are read early.** A leader reads a command's keys while it is being replicated, and later reads again only those that have been written since. Settling uses what the intent read.
   The applying goroutine went from 45% of a core to 28%.
6. **The sequencer's calls are compressed** with S2, since every document of every transfer crosses its link twice.

One round needs care when a call is lost. A coordinator that has not heard from a shard cannot abort by itself, since the intents may all be there, and somebody else may have found that.
So both go through the decider, and the first wins. The coordinator tells its caller "not applied" only if the decider says that an abort removed its intent: a commit that has been forgotten also leaves no record.
With no decider, and each shard asking all the others, the loss of any shard would have kept a group's keys locked. The decider is the sequencer's own shard, so only that one's does.

A review found one bug in this. A read takes an intent's effects as soon as a command that commits it is on its way, but a chase's word to the decider can still lose to the coordinator's abort. So that command does not count.

## Measurements

Six shards of three replicas ran on six machines of 8 cores, with 4 gateways and 4 generators on machines of their own, and the way back running. Each run is 10 s at 80,000 writes and 400,000 reads a second, with 30% of the writes
across shards and 100 hot keys. Cells are the p99 in ms of transfers, and after it that of other writes, at the median generator. No run found a wrong answer.
Round trips were at least 2 to 3 ms, and other tenants took up to 1.5 of a machine's cores. **The three sets are different machines,** so compare only within one.

| Set | Design | With transfers | With none |
|---|---|---|---|
| A | 1, 2 and 4, with one series of groups | 299, 162 | 82 |
| A | The same, while one machine lost 2.4 cores to others | 4,653, 1,130, with a quarter of the transfers unserved | 606 |
| A | 1, 2 and 4, sequencing only transfers with two hot ends | 975, 549 | |
| B | And 5, with one series | 631, 356 / 422, 223 | 61 |
| B | And 5, sequencing only those with two hot ends. Three leaders shared a machine | 2,785, 1,131 | |
| C | The first design (`9806f10`) | 991, 557 | 69 |
| C | **All six** (`44ebf44`) | 174, 116 / 186, 124 / 360, 193 / 1,053, 639 | 75 / 59 |
| C | The same, with timers in it | 233, 150 | |
| C | The same, with eight series of cold groups that start 8 ms apart | 258, 152 / 303, 172 | 299 |

In set C each machine was made to lead one shard. The changes were not timed one by one, and the sets cannot say what 5 or 6 gained alone.

**Two wrong guesses.** We first blamed the applying goroutine for a cycle of 60 ms, and then the sequencer's link. Timers showed neither alone. Of a cycle's 60 ms, the slowest shard's call took 48,
and 33 of those passed between proposing and applying. Its log was being synced all the time, at 9 ms a sync, on a disk that three replicas shared. A cycle's entries arrive as one lump, so a longer cycle also makes a slower round.
More series of cold groups were meant to break the lumps up, and were worse.

**The runs of 1,053 and 299 ms** were each the third on their data, when we estimate that 40% of the copied rows had been overwritten. We took no profile of them, but that is when a shard moves the rest of its pages into Pebble, in steps that ran back to back under its lock.
Now a step is a quarter of the size, is followed by a rest of four times its length, and no longer voids the keys that were read early. The last two rows below show the gain. The 80,000 writes were not run again with it.

One machine of 32 cores ran four shards of three replicas and everything else, at 30,000 writes and 100,000 reads a second. Each pair of rows took turns.

| | p99 in ms, in three runs |
|---|---|
| Writes with no transfers, at `45c2524` | 25 / 18 / 21 |
| The same, now | 18 / 17 / 19 |
| Transfers and other writes for 25 s, while files are given up, with steps back to back | 283, 170 / 118, 65 / 154, 89 |
| The same, with rests | 61, 44 / 75, 55 / 69, 47 |

## The roofline

At this rate a leader takes 2.4 cores and a follower 0.95, so the store takes 26, against 22 with no transfers. The gateways take 9. Reading keys from Pebble and from pages is a third of a leader's CPU, and the sequencer about 2%.
So CPU is not the limit on 48 cores. A transfer waits for at most two cycles, and a cycle is the round of the *slowest* shard, which was 1.7 times a usual shard's. That is 3.4 usual rounds against a plain write's one, before the time that both spend in the gateway and on the way to it.

## What was missed

Transfers' p99 is 1.5 to 1.9 times that of other writes in the same run, which meets the goal. Against traffic with no transfers it is 2.3 to 2.5 times in the two best runs, and 6 and 18 in the others. On one machine the two ratios are 1.3 to 1.5, and 2.6 to 3.5.
Going lower needs groups that stack on a key before the last is settled, with aborts that cascade. We did not build that, because one refused transfer would then undo every group behind it. Today it makes its own group run again.

## Shards that cannot reach each other

A sequencer that was cut off from one shard kept taking transfers, and locked hot keys on the other shards for 5 s each time. A holder that was cut off from its decider kept its keys locked until the network healed.
In `TestHotTransfersGoOnWhileShardsAreCutOffFromEachOther`, an account made 13 to 23 payments in a minute.

- A sequencer remembers which shards failed its last call. It turns away all the transactions of a gateway that can reach such a shard, so that all gateways move to the same next sequencer. If none is left, a gateway runs its transfers itself.
- Of two sequencers' groups that wait for each other, only the older has the other aborted.
- A leader names the intents that a call waited for in vain, and the caller settles them. Relaying through a third shard would not have helped a store of two.

## The generator's check

It skipped a transfer of unknown outcome with a hot end, since one add to a hot key looks like any other. But the key's version counts them. The check now looks for a choice of whole transactions that gives every hot key its count.
Transfers between hot keys run from payers to receivers, so that is a matching with bounds in a bipartite graph. Two halves that make up for each other can still hide, as can one that a single add of unknown outcome explains.

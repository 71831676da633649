# A lane that goes on before the majority showed no gain, and is left out

At [the peak on separate machines](the-peak-on-separate-machines.md), a lane's commonest wait was a commit's majority. We built a lane that goes on once its primary has the batch.
It passed its tests under elections, but drained a backlog no sooner. Commit `29ff9fb5`, which is kept in the history, has it. It adds 222 lines to the product.

## The options

| Way | Verdict |
|---|---|
| Commit under `w: 1`, and confirm the cursors in the background | **Unsafe**, by reading MongoDB's `transaction_router.cpp`. Not run |
| Commit under `w: 1`, and send the commit again for a majority | The same flaw. A repeated commit asks only the shard that was written |
| Keep the majority's commit, let it end in the background, and look for the cursor on the primary | Built |
| Larger batches, so that the wait comes less often | In the product, and in the parent of every run below |

A lane's shard is only a guess at where its rows are. A transaction that writes on one shard and only reads on another commits in one phase, and the router gives both the client's write concern.
Under `w: 1` nothing then shows that the reading shard's primary was still one. A delete that finds no row on a deposed primary is such a read, and the cursor would pass it for good.

## What was built

- After sending the commit, the connector reads the lane's cursor every 2 to 10 ms. When it has moved, the lane may go on. `Apply` still returns only with a majority.
- Only that return moves the feed's cursors, and so the slot, the lag and the proof. Other processes read cursors in a transaction that waits for a majority, so chunks, notes and drains needed no change.
- A lane runs ahead only while a full or urgent batch waits, and by two batches at most. The third waits, which also bounds what a deposed primary can take. Meetings, repairs and notes always wait.
- A lane keeps its unconfirmed batches, and sends them again if the stored cursor is where one began. A cursor behind the confirmed one is still lost data.

Two things would have gone wrong in a plainer design:

- **The connector remembers the keys that it has noted.** Had it done so at a `w: 1` commit, a batch that was sent again would have left them out.
- **A verdict stands because an empty commit follows its read.** If the lane redoes a batch between the two, a right row is found wrong. So that commit fails after a redo, and the connector never redoes one by itself.

## The tests

A model runs real lanes and followers through random elections. We broke the code in four ways, and each failed a test: showing a cursor early, judging across a redo, taking an election for a loss, and taking a loss for an election.
On three real members, as a replica set and as each of two shards, replication was stopped. The lane wrote three batches and released no chunk. The primary was then killed, and the lane sent them again without ending its feed.

## Measured

`realdb --shards 2 --members 3 --member-delay D --scale 0.15 backlog` drains 301,000 changes. The builds took turns on one machine of 32 cores, and every value was equal in each run.

| Seconds | Delay | Parent: on the primaries | With it | Parent: ready | With it |
|---|---|---|---|---|---|
| A quiet machine | 10 ms | 5.15, 4.70, 5.05 | 4.40, 4.02, 4.03 | 5.23, 5.43, 5.13 | 4.81, 5.24, 5.35 |
| | 50 ms | 5.16, 5.04, 5.09 | 5.06, 3.94, 4.60 | 5.39, 5.11, 5.16 | 5.65, 5.32, 4.66 |
| One whose host at times withheld up to 14 cores | 10 ms | 4.11, 5.58 | 3.26, 3.37 | 4.34, 6.01 | 3.65, 3.43 |
| The same, with four lanes a shard, as on eight shards | 25 ms | 3.46, 4.24 | 5.32 | 3.51, 5.08 | 5.67 |

We first read the left columns as a gain of a fifth. But the benchmark looks for its last rows on the primaries, where this change puts them before a majority has them. Only a confirmed position is of use, and on the quiet machine `ready` came no sooner.
The last two rows follow the host more than the build, and the last one's fourth run was cut off.

**The parent is as fast with 50 ms as with 10,** so here the wait is not its limit. MongoDB takes about 400 µs a change on the six members, and the machine is nearly full.
Our reading is that the larger batches have taken the same gain: a wait of 25 ms is little beside a batch of up to 2 s.

## Not measured

No run had idle cores on the members, as the peak's machines had, and none ran beside a copy. So this does not show that the change is useless there. Try it again if the lanes on separate machines still wait mostly in `commit`.

The way back was not built. PostgreSQL shows a commit to others only once its synchronous standby has it, so looking for the cursor would gain nothing there.

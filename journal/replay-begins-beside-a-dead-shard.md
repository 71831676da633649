# Replay begins beside a dead shard

**Most of this was taken back, since it could hide a loss:** see [a restore that only a dead shard knows of](a-restore-that-only-a-dead-shard-knows-of.md). Replay again waits for every shard's cursors when it opens the log. Only the two changes that end a dead worker's transactions remain. The rest of this entry, with its figures, describes 3f04c9bd and d3fcee3b.

**Found by** [the peak's faults](the-peak-on-separate-machines.md#with-faults). When a shard's primary and the worker that replayed were killed together, replay stood for 15 s on every shard.

## What the healthy shards waited for

| Wait | Now |
|---|---|
| The worker's lease, 1.55 s | As it was |
| **The election.** A feed read every shard's cursors before it opened the log | It gives a silent part 0.5 s, if the source has not restarted since all were last checked |
| **The election again.** The dead worker's open transactions held the cursors. Ending them took a listing from every shard, for which the lane waited in line | The listing runs aside. While it does not come, each router's own list serves, and the transactions are superseded |
| Then 1.25 s of watching, to be sure that those transactions were abandoned | The leader begins to watch when the worker falls silent, so that passes within the lease |
| **The election, if it was the primary shard's.** A worker that had never replayed had yet to read the state and the rolls there | Each worker reads them once for each revision of the state, outside a copy |

## Measured

Two shards of three had MongoDB's usual 10 s before an election, under a few thousand updates a second. All ran on eight cores that others were overloading, so these are rough. The changes were not timed apart.

| Seconds from the kill until a shard has a new write | Healthy shard | The victim's |
|---|---|---|
| cbe84561, killing the other shard's primary; the primary shard's | 13.5; 11.1 | 11.4; 11.2 |
| Now | 4.6 and 2.8; 4.6 | 11.0 and 11.7; 11.1 |

In the run of 2.8 s, the successor had its orders after 1.56 s, the leader ended five transactions after 1.97, and the log was open after 2.41. We have no trace of the slower runs.
Each shard's lag was under 1 s within a second of its first write.

**The peak was not run,** so the 80 s until the lag was under 1 s have no new figure. There the successor must also decode from the slot's restart point, which may be 30 s old, and read back up to 5 s of inherited changes. Neither was changed or timed.

## Why the cursors may go unread

The farthest cursor shows whether the source has gone back, and it may be on the dead shard.

| Option | Verdict |
|---|---|
| Go by the healthy shards' cursors | No. A failover that loses the last 50 ms may fall between theirs and the dead one's, and the next move of the bookmark hides it |
| Note the bookmark at the opening, and check the shard against it on its return | No. The note must be durable before the bookmark moves, and a paused worker's last batch would look like a loss |
| **Skip the shard only within one run of the source's server, against which all cursors were checked** | Chosen. That stays true while the server runs, so the control nodes may store it late or lose it |

The cursors that do answer, and the checkpoints, are still checked. A new timeline still reads them all.

**What this gives up.** A virtual machine that is put back with its memory keeps its start time. That goes unnoticed here if a shard is silent at the opening, and the snapshot is later than every other cursor and checkpoint, yet earlier than that shard's. The repeated sweep would report the rows.

## What still waits for the shard

| Case | Why |
|---|---|
| PostgreSQL has restarted or failed over | The only evidence of a loss may be on that shard |
| A shard key outside the primary key | The log does not say which shard has the old document, so each write must ask them all |
| The dead shard was added after `start` | The balancer gives it keys of many lanes, and a lane commits in order |
| Another is dead, and some shard was added | A proof needs a roll call, which takes one snapshot of all shards, and a lane waits once its unread changes fill their room. A roll of only the added shards might cure that. It was not tried |
| The primary shard is dead, and the worker has not read the state since the last barrier | The fence and the gates are stored only there |
| The dead worker's router is gone too | No other router knows its transactions. They end after the election, or by MongoDB's own limit |

These rest on reading the code, and only the first has a test.

**Tests.** `TestReplayGoesOnBesideAShardThatIsFrozenOrDead` had been expected to fail at its `resume`. It now also pauses each worker beside a dead primary shard, and kills both beside the other.
`TestAnAbandonedTransactionEndsBesideADeadShard` frees a document in 1.3 s, and fails without the routers' lists. `TestReplayOpensBesideASilentShardOnlyWithinAVettedBoot` has the refusals.

# What bends at hundreds of shards

The design size is 1,000 machines. We went there in steps: 304 processes on one machine, a simulation, and then 25, 100, 250 and 1,000
machines, one run each, because machine time was short. This is the first climb, in which throughput for each machine fell from 18,300 rows a second to 12,100, 8,400 and 5,600.
[The second](a-thousand-machines.md) came after the changes that are listed at the end.

## On one machine

The first run, of 223 processes, showed two faults. One shard that answered late failed its chunk, which was then loaded again on every shard: 13% of the
rows were discarded. A load is now sent again to its own shard for 3 s first. And a leader that had itself stalled took every worker for silent. It now starts everyone's silence afresh.

The later runs had 100 storage nodes, 100 shards and 100 workers on 18 shared cores, with 6 M rows.

| Seen | Cause | Change | Sweep |
|---|---|---|---|
| The sweep stood at 34% for 70 s, until the run's limit (900 tables) | A sweep that meets a write in flight waits for replay. It waited 1.5 s on each shard in turn, for an announcement that had stopped with the copy | Announce while there are tasks, and wait on all shards at once | 53 s (20 tables) |
| "Some keys are still being checked" for 35 s | Each shard of each chunk made its own accusation, and each is a write to etcd and a turn in the court | One accusation a chunk, after reading its few keys again on both sides | 13 s |
| Probes were about a third of a worker's time in calls to shards | A call over 100 ms probes its replica, so load made more load | A lone replica is probed every 500 ms | Not timed alone |

No simulated seed had more than three shards, so the first of these could not show there. `TestCrowd` now runs the same storms with many workers
and shards: 150 seeds passed with 20 of each, and 4 with 330. On its clock, where only the network takes time, the pause is 20 ms with 7 shards and 33 ms with 330.
So the protocol's steps do not grow, and the 300 to 900 ms on real machines is queueing and work.

## Telling workers how far replay has come

A chunk scatters over all shards, and each part waits for that shard's cursors.

| Option | Calls for each chunk at 400 shards | Cost |
|---|---|---|
| Poll each shard | 800 to 1,200 | |
| Send the watermark with the load, and have the shard wait | 0 | The hold would be written in every target connector, and waiting loads would fill the shards' memory |
| **The leader sends the least cursor of all lanes with its orders** | 0 | About two heartbeats of delay |

Past 16 shards a worker waits up to 1.5 s for that announcement, and then polls.

## A worker's window

On 100 machines the copy did half as much for each node as on 25. [The worker's window](a-workers-window.md) was too small.

The window was only part of it. Measured from outside, the busiest storage nodes used 93% to 98% of their core while they called themselves about 70% busy.
Traffic alone takes half of a storage node on 25, 100 and 250 machines. On 25 machines that cost shrinks in a copy, because slower calls make larger batches. With 18 gateways and 77 nodes
a batch has a read or two for each node however long it waits. Sending each key to one gateway would restore the batches, and is not built.

## The leader

It sent 6 MB/s to 100 machines. By arithmetic over half was the scrub: ten steps a second for each node, each naming up to 900 tables. Steps now lengthen with the nodes, and it sent
9 MB/s to 1,000. The progress record, which we feared would pass etcd's 1.5 MiB, never failed to save in the logs that we read.

Gateways stay connected to a built-in standby, so that hundreds of handshakes do not fall in the first pause. That was reasoned, not measured.

## The first 1,000 machines, and a wrong guess

1. **3.1 billion rows at the peak.** The rows were generated in 38 s, but the row store collapsed before `start`: reads' p99 was 7 s, and two storage nodes were thousands of commits behind.
   The primary sent 45,000 packets a second, and one of those nodes had a round trip of 3.4 s to it. We blamed the primary's link, cut its messages to storage nodes from 33,000 to 10,000 a second,
   and gave a gateway's prefetch 1 s in place of 200 ms before the primary fetches the rows itself.
2. **The same at half the peak.** Now exactly one storage node fell behind, taking in 6 to 9 MB/s. The first run had two hot keys a generator, and this one had one.
   All generators pick their hot keys from the same blocks of rows, so 30% of all traffic fell on one core. Every gateway's batches waited for that node, and only 42% to 67% of the reads were served.
   With 100 hot keys a generator, reads were served in full, at a p99 of 0.45 s. So the link was at most part of the first failure: it later carried the whole peak, at 76 MB/s.
   We stopped the first generators to make that change, so their writes were never audited.
3. The copy then moved 5 to 7 M rows a second, in fits that matched lag spikes of 3 to 5 s. We take that for one slow shard at a time, but did not find it.
   It would not have ended within the machines' time, so we stopped it at 1.0 billion rows.
4. **400 M rows at half the peak** ran to its end. After the cutover, one worker could not connect to some storage nodes, and kept its feed since it still reached the leader.
   Its proof aged, and the rollback waited 80 s for it. That is safe, and slow.

## What came of it

| Limit | Decision |
|---|---|
| A hot key on one small storage node, and a read batch that waits for its slowest node | [A queue for each storage group](one-slow-storage-node.md) |
| Each read is a call of its own | [A budget of calls](calls-with-hundreds-of-nodes.md) |
| A failing worker keeps its feeds | [Benching](workers-that-fail-or-join.md) |
| The slowest shard paces the copy | [One window for a worker](a-workers-window.md) |
| Walks gather on slow nodes | [Scans by node](scans-by-node.md) |
| The sweep moves every row again | [Hashes](a-sweep-of-hashes.md) |
| A switch waits for the slowest of hundreds | [Fewer rounds](switching-hundreds-of-shards.md) |

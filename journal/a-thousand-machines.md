# 3.1 billion rows on 1,000 machines

There was machine time for one cluster of that size, for about 20 minutes. It ran three migrations at `4542198`. [The manual](../docs/scaling.md) has the figures of the last two.
[An earlier visit](hundreds-of-shards.md#the-first-1000-machines-and-a-wrong-guess) had not been able to serve the peak at all. This time the peak was served from the first second.

## The first run did not end

The copy reached 100% in 152 s, and took 45 s more over its last tasks. The sweep reached 99.95% and stayed there.

We first blamed 13 workers whose tunnel to one shard was down, since theirs were the only errors in `status`. But they had lost their work as designed.
The four tasks that were left all read the last storage node. It was full, fell behind the log, and then grew from 0.75 to 2.9 GB until it could not finish a handshake.
No smaller run had shown this, because the load on that one node grows with the whole cluster's writes.

It took the appends of the four largest tables. [Both faults have been mended](an-overloaded-storage-node.md).

With minutes left, we started again with that node on 4 cores. The first run's writes were never audited.

## What the second and third runs showed

| Seen | Cause | Change |
|---|---|---|
| In the sweep, lag rose from 0.5 s to between 5 and 14 s, and single shards answered no probe for over 3 s | A load waits outside the shard's log for its turn, but a scan did not. Each worker's chunks all end up at the slowest shard: up to 2,300 scans on one core, with replay as one more | Scans wait in a line |
| After the cutover, "waiting for 1 log reader" for 28 s, and no rollback meanwhile | The source's one watch inherits the writes that the lanes had yet to read back. It took them 512 at a time, and 512 keys touch most of 680 nodes. No worker was over a fifth busy | It takes 4,096 at a time while the live rows prove small |
| With wide rows, no task for 16 s before the copy and 31 s before the sweep | The largest table had 380 MB on each node and a task 350 MB, so each of 257 extents was split, one after another. With narrow rows the sizes were 370 and 600, and none was | 64 extents are split at once |

The first two causes were found by reading the code beside the logs and the nodes' CPU. The third is arithmetic on the leader's log, and its change has only a unit test.
[The shard's scans](many-workers-on-one-shard.md) have a page of their own.

On 62 machines under 60,000 writes a second, old and new ran in turn. The time from a cutover to the end of the rollback, which includes a hold of 1 s, went from 3.8, 3.4 and 3.7 s to 1.7, 1.4 and 1.6.
We weighed two other ways for the watch. Sifting in parallel keeps the number of calls, which would then fill the worker's core.
Sizing a sifting by the rows in the log is unsafe, since a stray update can empty rows that are still large on the live side.

## Why a machine does a third as much

| In the copy | 25 machines | 1,000 |
|---|---|---|
| A worker sends, MB/s | 97 | 37 |
| Its core: busy, and taken by the host | 64%, 12% | 61%, 19% |
| Of that, Tidemark's own | 28% | 25% |
| Its bare link, MB/s | 326 | 142 |
| A shard's part of a chunk | 300 KB | 80 KB |

The same share of a core moves two fifths of the bytes, in Tidemark and in the tunnel alike. The bare link, which has no Tidemark in it, fell about as far, though only 53 workers were sending:
the other senders started before the last sinks and were refused. So we take most of the loss for the machines, crowded onto hosts and each with 600 peers. We could not tell that apart from the smaller parts.
On the day before, when the hosts were busy at every size, 250 machines kept 85%.

Larger parts need a larger window than 256 MiB. Sending a chunk to fewer shards needs the stores to be partitioned alike, or a second hop through relays, which doubles the bytes in the tunnel. Neither is built.

## The pause

| Round, ms | Freeze | Drain | Close | Decide | Open |
|---|---|---|---|---|---|
| Cutover | 50 | 22 | 64 | 3 | 98 |
| Rollback | 129 | 45 | 117 | 2 | 48 |
| The same under a fortieth of the traffic | 54, 35 | 36, 36 | 52, 47 | 3, 2 | 32, 56 |

A round to hundreds of one-core nodes at the peak takes 50 to 130 ms. A write then waits about 0.1 s more than the fence stands. To meet 250 ms, a round would have to go, and each guards a promise.

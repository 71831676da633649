# Many workers on one shard

## A sweep crowded out replay

On 1,000 machines lag rose to 14 s in the sweep. Every chunk asks every shard, so the chunks of all 256 workers end up waiting at the slowest: up to 2,300 scans on one core.

Our first change was a semaphore of two scans a core. On 44 machines with one shard it made no difference: the sweep's worst lag was 2.9 and 1.8 s without it, and 1.8, 1.9 and 1.9 s with it.
On one core a short scan ends before the next begins, so the semaphore is always free, and the queue is in Go's scheduler, ahead of replay.

We then pinned a shard to one core of a shared machine, and had 2,304 callers scan 1,000 documents each for 10 s, beside one caller that logged a write every 20 ms. The four variants ran in turn, three times.

| A scan | Scans a second | The write's p50, ms | Its longest, ms |
|---|---|---|---|
| Starts at once | 4,733, 5,095, 4,804 | 446, 682, 843 | 1,266, 2,589, 1,300 |
| Takes a turn (`86a49bd`) | 4,010, 4,370, 3,282 | 583, 663, 663 | 1,531, 1,423, 3,031 |
| **Takes a turn, and lets the scheduler run once** | 3,816, 3,305, 2,956 | 10, 10, 10 | 46, 23, 34 |
| Gives way every 48 KiB, as under the throttle (`200a031`) | 2,509, 1,830, 759 | 1, 1, 2 | 10, 11, 9 |

A shard that is full pays a fifth to two fifths of its scans for that, some of which is the writes that it now serves. The last variant made a real sweep 2.5 times as long, as the next table shows.

## A copy filled a shard's link

The same 44 machines showed another fault. Thirty workers had 540 MB of loads on their way to a shard that queues 128 MiB. It received the rest, turned them away, and received them again:
200 MB/s came in while 30 were stored, and one copy was at 52% after 45 s where the best took 22.

The shard cannot refuse a load before it has it, and a worker does not know how many others there are. The leader does, so it ran at most 16 tasks for each shard, until [shards granted credit](credit-from-the-shard.md).

These are 4 M rows, 15 workers and one shard, on 24 machines of one core, in turn.

| | Copy, s | MB that the shard received | Lag p99 in the copy, s | Sweep, s | Worst lag in the sweep, s |
|---|---|---|---|---|---|
| No limit | 33.6, 18.4, 17.7 | 3,133, 1,906, 1,711 | 1.92, 0.81, 1.10 | 4.3, 3.7, 3.8 | 1.29, 1.02, 1.20 |
| **16 tasks** | 19.3, 18.2, 18.5 | 1,666, 1,665, 1,666 | 0.55, 0.68, 0.57 | 4.0, 3.5, 4.3 | 0.62, 0.45, 0.56 |
| That, and scans give way every 48 KiB | 17.8, 15.0, 16.4 | 1,669, 1,669, 1,668 | 0.71, 0.50, 0.50 | 11.6, 9.8, 8.4 | 0.04, 0.03, 0.03 |

MongoDB is not limited so, since one of its "shards" here is a whole cluster.

## Reads

A shard [bounds the application's reads that wait there](reads-that-wait-at-a-document-shard.md), as a storage node does.

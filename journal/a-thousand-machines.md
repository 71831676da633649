# 3.1 billion rows on 1,000 machines

There was machine time for one cluster of that size, for about 20 minutes. It ran three migrations at `4542198`. [The figures](#every-run-of-the-climb) of the last two are at the end.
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

## Every run of the climb

Each was run once, with one replica and the throttle off. The hosts' speed varied: the same 25 machines' job took 186 s on one day and 75 s on the next, so only runs of one day compare.
[The manual](figures-on-many-machines.md) has the machines and the commands.

![Verified rows a second against machines](scaling.svg)

With rows of 300 B:

| Machines | 25, first day | 100, first day | 250, first day | 25, second day | **1,000, second day** |
|---|---|---|---|---|---|
| Commit | `554795d` | `427fcab` | `94d8ab6` | `4542198` | `4542198` |
| Storage nodes, shards, workers | 8, 7, 6 | 34, 33, 25 | 85, 85, 63 | 8, 7, 6 | 342, 341, 256 |
| Gateways | 2 | 6 | 15 | 2 | 59 |
| Rows | 77.5 M | 310 M | 775 M | 77.5 M | **3.1 billion** |
| Writes and reads a second, offered | 2,000; 10,000 | 8,000; 40,000 | 20,000; 100,000 | 2,000; 10,000 | 80,000; 400,000 |
| Copy, s | 124 | 128 | 162 | 55 | 157 |
| Start to verified cutover, s | 186 | 176 | 219 | 75 | **220** |
| Verified rows a second for each machine | 16,700 | 17,600 | 14,200 | 41,500 | 14,100 |
| Lag p99 in the copy, s | 0.32 | 0.36 | 0.94 | 0.68 | 1.26 |
| Reads' p99 before `start`, and until ready, s | 0.02, 0.13 | 0.03, 0.22 | 0.05, 0.20 | 0.01, 0.03 | 0.15, 0.25 |
| Pause of the cutover and of the rollback, s | 0.06, 0.07 | 0.08, 0.91 | 0.42, 0.28 | 0.06, 0.30 | 0.32, 0.44 |
| Planted drift named after, s | 0.13 | Not recorded | 0.23 | 0.07 | 0.37 |
| Control node busy | 9% to 10% | 13% to 16% | 25% to 27% | 3% | 20% to 23% |
| Acknowledged writes | 0.49 M | 1.6 M | 5.1 M | 0.23 M | 22.4 M |
| Violations | 0 | 0 | 0 | 0 | 0 |

The rollback's pause on 100 machines includes the other generators' audit, which began too early.

With rows of 15 KB:

| Machines | 100, first day | 25, second day | 1,000, second day |
|---|---|---|---|
| Storage nodes, shards, workers | 28, 27, 37 | 6, 7, 8 | 257, 341, 341 |
| Data | 45 GB | 13.5 GB | 720 GB |
| Copy, s | 45 | 21 | 112 |
| Start to verified cutover, s | 51 | 23 | 163 |
| Copied and verified, GB/s | 0.89 | 0.58 | 4.4 |

Wide rows at a tenth of the peak overloaded 100 machines after the cutover, and a write waited 3 s in the rollback.

[`bench/machine`](../bench/machine/main.go) gives these, in MB/s for one node of 1 core. The network is a tunnel that runs on the nodes' own cores,
and takes over half of a worker's CPU in a copy.

| | 25, first day | 25, second day | 1,000, second day |
|---|---|---|---|
| A worker sends messages of 128 KiB to all shards | 134 to 199 | 292 to 347 | 102 to 196, with only 53 workers sending |
| A shard writes and syncs 1 MiB at a time | 155 to 269 | 450 to 1,052 | 219 to 693 |

| Goal on 1,000 machines | Result | Met |
|---|---|---|
| 3.1 billion rows there and back at the peak, every write checked | It ran | Yes |
| 80% of the throughput for each machine that 25 have | 34%. A worker's bare link gave 44% of what it did among 25. The first day's 250 machines kept 85% | No |
| 6.7 GB/s of wide rows | 4.4 GB/s over 720 GB. 47 of its 163 s went to planning the tasks | No |
| Pause under 250 ms | 0.32 and 0.44 s, of which the fence took 0.24 and 0.34 | No |
| Lag p99 under 1 s | 1.26 s in the copy, and up to 14 s in the sweep | No |
| Drift named within 10 s | 0.37 s. But the proof was up to 19 s old in the sweep, and 28 s old after the cutover | In part |
| Control node under a quarter busy | 20% to 23% of 8 cores, of which Tidemark took half | Yes |
| Losing a tenth of the workers costs under 15% | On 250 machines, 6 of 63 killed in mid-copy: 219.6 s against 218.9. On 100, 2 of 25: 100 s against 94 | Yes, on 250 |

**With three replicas,** on 100 machines at `13883a8` under 8,000 writes and 40,000 reads a second, the control leader, the primary and a shard's leader were each killed
in a cutover and in a rollback. All six switches went through, no write waited over 1.6 s, and 1.5 M acknowledged writes showed no violation.

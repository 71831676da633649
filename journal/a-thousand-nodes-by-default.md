# Towards 1,000 nodes with three replicas and default settings

## 1,000 processes on one machine

That is 114 storage groups and 114 shards of three, 256 workers and 54 gateways, with `GOMAXPROCS=2` on 32 cores, under 700 requests a second. At first `start` itself failed, in three runs of three, and in the release too.

| Seen | Cause | Change, and what it gave alone |
|---|---|---|
| The control leader stepped down within `start`, and had 600 to 800 MiB | Each of 310 workers and gateways fetched the plan, and for each the node decoded and encoded a megabyte, beside its own etcd | It is encoded once for each revision. `start` got through, with 426 MiB, in one run |
| Idle shards took 9.6 to 12 cores | Four loops woke each replica 130 times a second, and each waking cost several thread switches | Three wait for the log to move, and the fourth runs a fifth as often: 4.7 cores, against 9.6 on the same machine |

The next failure came 10 s later, when the workers began to connect to every node: about 100,000 handshakes, at 5,000 a second. A control node then had the same share of the machine as each of 800 busy processes, and etcd timed out.
We guessed that cores of their own would get the control nodes through, and gave them, the primary and the application six (`scripts/thousand` at `0fb19220`). It did not.
In three runs each, in turn, this build got through `start` every time and the release once. But none copied more than 3% in 75 s, and that one was the release's. etcd still timed out, lag grew without end, and thousands of writes had unknown outcomes. So **1,000 processes on one machine do not migrate**, and the script is gone. 250 do, in 28 s for 500,000 rows.
Untried suspects are the one disk under 700 logs, a handshake that is given up after 2 s and begun again, and a worker that is behind calling every node to see whether it can reach them. The last two would feed an overload on separate machines as well.

## What only more machines can say

On one machine the nodes take each other's cores, and a few hundred requests a second fill it. So it cannot say what rate the default throttle allows under the peak, what p99 does meanwhile, or whether a shard of three replicas carries its part of the peak with transfers.
A quarter of the design size answers those: 250 machines, 250 M rows, 20,000 writes and 100,000 reads a second. Each node then has the load that it would have among 1,000.

## The quarter

The manual has the figures, from one run at `c960b9ce`. The brake never closed while we watched. The growth of p99, 6% for reads and 2% for writes, compares 15 s with 133 s in one share, so it has no interval.

| Median busy, and the busiest | Before `start` | In the copy | Just after the cutover |
|---|---|---|---|
| Storage nodes, 1 core | 33%, 54% | 48%, 65% | 21%, 33% |
| Shard replicas, 2 cores | 4%, 7% | 40%, 74% | 37%, 74% |
| Workers, 1 core | 6%, 9% | 51%, 60% | 10%, 36% |
| The control leader, 4 cores | 16% | 27% | 29% |
| The primary's leader, 8 cores | 33% | 33% | 33% |

We gave shard replicas two cores because, with three replicas, 1,000 nodes have only 114 leaders for the peak. The busiest used one and a half.
If four times the nodes keep two thirds of this rate for each, they meet 5 M rows a second. The primary and the control leader are the ones to watch, since neither is shared out.

The rollback's freeze took 245 of its 302 ms, where the cutover's took 6. That is why writes waited up to 0.6 s, over the goal of 0.5. By the code, a shard that holds an intent of the sequencer takes six rounds of the logs in turn: the freeze, a demand, a poll, the decision, the settling and the freeze again. We have not timed them.

## With faults

The second run had 150 M rows. Three times, for 7 s each, a control node, a replica of the primary, a storage node, a shard's replica and a worker were cut off together, so that each member of those groups had its turn. Then six workers, a storage node and two replicas were killed for good. It was ready in 83 s, with lag p99 at 2.5 s.

We meant to kill the leaders once in each switch. Our script was wrong twice, and did far more:

| Switch | What was killed | Outcome |
|---|---|---|
| Cutover | The leaders of the control nodes, the primary and a shard. 2 s later their successors, while the first were still down, and 3 s after that the first again | The second attempt committed. The command failed, since no majority was left to answer it, and that ended the measured share |
| Rollback | All three control nodes, for 5 s, beside leaders of both engines | Given up, and the target served on |
| Rollback again | One leader of each, and another shard's frozen for 6 s | Made, with a pause of 1.8 s |

Writes waited for up to 11 s in this run, presumably while majorities were down. The other 12 shares had 4.06 M writes acknowledged and 25,000 of unknown outcome, and found no violation.

## The whole size

The quarter leaves a question that only 1,000 machines can answer. Do the parts that are not shared out, the primary's three replicas and the control leader, carry the whole peak while a billion rows are copied? And do a switch's rounds to 114 shards of three stay within 0.5 s, or 5 s when leaders are lost in it?

No more than 500 machines were to be had. They can still say how the rate, the pause and the load on those two parts change when the size doubles, with a billion rows, and what a cutover that loses its leaders costs.

## The half

The benchmarks have both runs. Neither lost a write or gave a wrong answer. **Our guess about what would bend was wrong.** The primary's leader was 37% busy at half the peak, where it had been 33% at a quarter, and the control leader 35%. What bent was the slowest machine of each kind.

| Median busy, and the busiest | In the copy | The last 8 s of the sweep | 4 to 8 s after the cutover |
|---|---|---|---|
| Storage nodes | 50%, 80% | 50%, 81% | 18%, 44% |
| Shard replicas | 32%, 71% | 22%, 43% | 30%, 80% |
| Workers | 42%, 57% | 14%, 48% | 10%, 38% |

The host took most of what the busiest had left, so 80% is full.

**The rate.** A billion rows were ready in 395 s, which is 2.5 M a second, against 1.9 M on half the machines. Until 70% the copy ran at 5.1 M rows a second, which alone would end it in 195 s. Its last 1% took over a minute, and the sweep's last 3% about as long, while the same three storage nodes were full.
So the tails cost about a third of the time, and the goal of 5 M a second on 1,000 machines needs them gone. The smaller run with faults made 3.0 M a second. Not tried: reading a range from the fastest of its three copies.

**The target could not carry the traffic.** The cutover's fence stood for 0.29 s. But from its first second several shard replicas were full, while the median had 70% to spare. Every hot transfer waits for the slowest shard, so queues grew: one share's write waited 6.5 s by the end of the first hold, and 16 s by the rollback.
Over all shares 72,500 writes ended with an unknown outcome. The way back lagged by up to 9.5 s, so a plain rollback was refused for about 40 s. The benchmark failed the run, rightly.
With 450 M rows the same machines carried the same traffic, so the cost of a request grows with a shard's data: 5.3 GB against 2.4, in 8 GiB of memory. They waited for the disk only 2% to 6% of the time. We do not know the cause, and no test shows it. The profiles that would have told were lost, since our script asked a TLS port for them in plain HTTP.

**With faults** both switches took 2.8 s, and the longest wait of any write was 4.52 s. That keeps the 5 s, with little to spare.

## The runs that these replace

These were made with an earlier release.

Storage nodes, shard replicas and workers had 1 core each, the three control nodes 2, and the gateways, the primary's three replicas and the load generator 4. Round trips took 4 ms or more.
Storage nodes had `--cache-bytes 134217728`. Each run cut over, rolled back and checked every acknowledged write, and none found a violation.

```sh
tidemark bench migrate $CLUSTER --rows 17000000 --writes 5100 --reads 25500 --switches 2
```

| Rows of 300 B | 36 machines | 129 machines | 129, with faults | 129, v0.2.0, with no transfers |
|---|---|---|---|---|
| Storage groups, shards, workers, gateways | 4, 4, 4, 1 | 17, 17, 16, 4 | The same | The same |
| Rows | 4 M | 17 M | 17 M | 17 M |
| Writes and reads a second | 1,200; 6,000 | 5,100; 25,500 | The same | The same |
| Copy, s | 38 | 48 | 37 | 39 |
| Start to verified cutover, s | 54 | **65** | 55 | 68 |
| Lag p99 in the copy, s | 0.36 | 0.30 | 0.65 | 0.36 |
| Reads' p99 before `start`, and until ready, ms | 28, 52 | 47, 44 | 53, 49 | 33, 45 |
| Writes' p99, likewise | 36, 59 | 37, 57 | 65, 61 | 31, 50 |
| Longest wait of a write at the cutover and at the rollback, s | 0.18, 0.45 | 0.82, 1.08 | 0.63, 0.65 | 0.15, 0.28 |

Among 129 machines, each storage node, shard replica and worker did 84% as much as among 36. p99 did not stay within 10%, and a switch did not stay under 250 ms.

In the run with faults, a worker, a shard's replica, a control node and a replica of the primary were killed before the cutover, none chosen as a leader, and a storage node and a gateway were frozen for 6 s.
No call waited over 3.3 s, and 771 writes ended with an unknown outcome.

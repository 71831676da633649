# The throttle: compare each tick of work with the lulls around it

This controller has been replaced: see [a-brake-that-needs-proof.md](a-brake-that-needs-proof.md).

This replaces the controller of [throttle-baseline-and-floor.md](throttle-baseline-and-floor.md), which held p99 within 10% in one run of three and
did not speed up when traffic fell.

## First, what a scan costs

A process scanned two storage nodes, and changed its manner at random every 250 ms. Traffic was open loop. The primary
had 2 cores, the storage nodes shared the cores below, and the 32-core VM ran nothing else, on a shared host.
Each cell is the geometric mean of 20 slots' read p99 in ms, and the MB/s that the scan got. One is good to about 10%.

| Scan | 4 cores, 60,000 calls/s | 2 cores, 60,000 | 4 cores, 12,000 |
|---|---|---|---|
| None | 5.0 | 10.6 | 2.8 |
| Pieces of 512 KiB, slowly | 5.1 at 53 | 14.8 at 52 | 2.9 at 49 |
| 2 MiB | 12.6 at 226 | 37.4 at 240 | 3.8 at 250 |
| 128 KiB | 9.8 at 190 | 25.5 at 138 | 3.8 at 183 |
| 512 KiB, waiting for Go's poller every 128 rows | 7.5 at 195 | 23.6 at 177 | 3.5 at 194 |
| **The same, and `sched_yield`** | **6.4 at 186** | **14.4 at 163** | **3.2 at 199** |
| The same, in 128 KiB | 8.2 at 164 | 15.3 at 108 | 3.7 at 174 |
| 512 KiB on `SCHED_IDLE` threads | 7.0 at 195 | 25.0 at 192 | 3.3 at 202 |
| Flat out, with both yields | 9.8 at 322 | 17.4 at 174 | 4.4 at 431 |
| Flat out | 18.8 at 429 | 38.9 at 303 | 7.7 at 536 |

- **Pieces of 512 KiB that yield twice** did a half to a fifth of the harm for each byte that 2 MiB did. `runtime.Gosched` was not tried: the scheduler
  polls the network only when nothing is runnable, so a request that has arrived would not be seen.
- **Idle threads failed on the full node.** The likely cause is that a thread which the kernel has set aside still
  holds its Go processor, and holds up a collection.
- **Small pieces are worse**, which the earlier controller had backwards: it went down to 32 KiB under pressure.
- **A slot's p99 varies by 20% to 45% with no scan at all.** So no baseline from seconds ago can settle 10%.
- Separate connections for bulk calls were not needed: workers and gateways are separate processes. Keeping scans out
  of the block cache was not tried.

## A budget for each node

A share in bytes for each node and worker, handed out by the leader, would trail walks that change node with every
small table. A share of the cluster's budget, enforced by the node, starves a job whose last table lies on one node.
Neither was built. The node knows best how long its requests wait, so it keeps its own budget: few scans at once, and
a rest of twice the time that each yield took. The rest and the limit on scans were not measured apart from the
yields. PostgreSQL and MongoDB have only the cluster's budget.

## The cluster's budget

The leader announces lulls a few ticks ahead, as times from now, and tells each gateway when its next report is due.
With wall clocks, a skew of 100 ms would have hidden all harm and so lifted the limit. Lulls fall at random, since a
fixed cycle would keep step with anything that repeats every 2 or 4 s.

Options, in a simulated source with 30% noise, for 24 seeds of 60 s. The best steady rate is 0.17 of the full one.

| Lulls | Harm is taken to be | Growth of p99: median, worst | Rate: median, worst |
|---|---|---|---|
| 1/2 | As measured | 6.2%, 9.9% | 0.102, 0.050 |
| 1/2 | Half a standard error less | 8.8%, 12.6% | 0.127, 0.053 |
| **2/3** | **As measured** | 7.1%, 9.6% | 0.104, 0.049 |
| 2/3 | 0.3 standard errors more | 5.9%, 9.4% | 0.089, 0.035 |
| 3/4, and a slower climb | As measured | 7.1%, 10.4% | 0.092, 0.056 |

Two in three won over one in two because real processes showed a fixed cost: a tick with 18 MB/s of work had a p99 11%
over a lull's, on shared cores. Its cause was not found. Needing half a standard error of evidence for a cut gave 7%
more rate and 12.1% in place of 8.7% at the 90th percentile of runs, with 40% noise, and was dropped.

## What went wrong on real processes

- **A migration began with 51 MB in one tick**, and a read p99 of 46 ms against 5. Before `start` no setting exists,
  so there was no budget until the next tick. Now the default stands in.
- **Caution was a trap.** With half a standard error added to the harm, two of three migrations of 1.2 GB did not end in about
  110 s. A low rate gives faint evidence, and so a large error.
- **One lull decided a minute.** Under a cap the lulls had become rare. Traffic fell, the evidence was dropped, and 6 s
  passed with no lull. Then one noisy pair cut the budget from 242 to 11 MB/s, and outweighed all that followed. Now a
  fresh start brings lulls at once, a noisy source keeps one in five, and ticks that share a baseline weigh less.
- In the simulation, lasting harm of about the allowance held the budget anywhere and let it sink for ever. Hence the
  rest that settles whether the work is the cause.

## What it achieves

Later runs are in [throttle-calm-traffic.md](throttle-calm-traffic.md). In paired turns p99 grew by 2% over replay alone. Against no migration, whole runs gave 2% to
30%, and two stages with no migration differed by up to twofold. The first version, on a quieter host, took p99 from
5.2 / 7.1 and 5.2 / 8.6 ms to 5.7 / 9.3 at 32 MB/s, with replay alone at 5.4 / 10.1, and 52 / 46 unthrottled.
No run compares this controller with the earlier one on the same engines.

`BenchmarkBudget` under an earlier controller gave these, in MB/s of copy and sweep:

| Layout, as in the manual | Peak | Cap of 10 MB | Cap of 30 MB | A fifth of the traffic | No traffic |
|---|---|---|---|---|---|
| A, on a quieter host | 12 | 7 | 11 | 114 | 578 |
| B | 26 | 7 | 22 | 12 | 349 |

- **The rate at the peak is about half of what the first table suggests is free.** The lower of two noisy budgets
  counts, false alarms of lasting harm send it to the floor, and the scrub takes a quarter.
- **A fifth of the traffic gave more speed in some runs only.** A tick of work costs about 10% of a low p99 almost
  whatever its rate. Finding that fixed cost is the next step.
- **Probes did not protect PostgreSQL's p99 of 0.6 ms.** Eight probes a tick show a p90, and only their own. A first
  try, with 9,000 transactions a second on 2 cores, was void: p99 was 83 ms with no migration.

## Are the tests as strict?

The controller's tests had been changed in 7f76550. Read against the version before, one was looser: with traffic, full
speed was due after 6 s and not at once, which was that change's purpose. The floor's test had come to check the order
in place of the rate achieved, and a test of a removed feature was gone. The rest were the same or stricter.

Now the floor's test checks the rate achieved again. "Full speed after 6 s" allows for one lull in its 2 s. The
simulated source takes a decision a tick late as before, and reports without the second tick's delay, as gateways in
step now do. All other bounds are unchanged. Of six rules removed in turn, three failed no test, and now have one.

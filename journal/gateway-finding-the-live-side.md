# How a gateway finds the live side

All figures are from a 32-core machine that other work kept at a load average of 30 to 45.

## The problem

During a switch the old side refuses writes, then reads. Someone has to hold them and send them on, and at 80,000 writes a second a pause of 100 ms holds 8,000. The control plane may fail in the middle, and the gateway may have been paused for a minute.

## Options

1. **Wait for the route.** The control plane says who is live, and held transactions go there. Then a decided switch is not over for the application until a control node can be reached.
2. **Each held transaction retries by itself,** on both sides. 8,000 of them every millisecond would be 8 million requests a second on the two stores, just as the switch needs them to drain. Not built.
3. **One held write probes both sides.** Dropped on paper: if the standby is down or paused, that write gets no answer, so its outcome becomes unknown on a side that was never live.
4. **A probe and a scout.** One held transaction at a time goes again to the side that refused it, and a *read* goes to the other. A side that serves a read at the highest attempt heard of is live, or is the old side of a later switch. Either success releases the queue. Chosen, with the route as a second source of news.

We expected 4 to shorten the pause, and it does not. With the built-in engines, 20,000 writes and 80,000 reads a second, and 20 switches a run, the slowest write of each switch took:

| | Median | Worst |
|---|---|---|
| Scout and route, three runs | 158, 30, 34 ms | 437, 132, 103 ms |
| Route alone, two runs | 42, 32 ms | 76, 181 ms |

In the first run the switch itself took up to 378 ms, so the machine was the cause. The route arrives as fast as the scout while the control plane is well. The scout stays because it is what works when it is not: a test makes 40 attempts, commits and aborts, with the control plane down, and fails without it. In all five runs no transaction failed, and the counters equalled the 0.8 to 1.1 million acknowledged writes.

## Details that matter

- New transactions do not join the queue first. They try the side once, which is no more than the usual load. Otherwise one shard that stays fenced would hold up every shard, and the tables outside the migration too.
- Each transaction carries the highest attempt that the gateway has heard of. Without it, a source restored from a disk older than the cutover says that it is live, and the scout believes it. A test does that.
- A probe whose outcome is unknown does not release the queue, or every held write would meet the same fate.
- Each side opens by itself. Opening both together would let a standby that is down keep a new gateway from serving the live side.
- Time behind a fence is left out of the reported latency, or each switch would make the throttle back off.

Taking out the attempt, the scout, the single probe, the queue for each shard, the rule against resending writes, or the correction of latency each makes a test fail.

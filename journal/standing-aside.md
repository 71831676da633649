# On a shared machine, workers and the standby stand aside

## Problem

By default, 20 M rows on one machine had not finished after 250 s, and took 12 to 16 s with the throttle off. Unthrottled, p99 grew tenfold, so the brake was right to come on.
It had been [rebuilt](a-brake-that-needs-proof.md) once already. So we looked for what a slow request waits for.

## It waits for a core

All runs are `bench migrate --workers 8 --source-nodes 4 --target-shards 4 --transfer-fraction 0 --switches 1 --warmup 2s` on a VM of 32 cores.
Here each is a single run of 12 M rows, unthrottled. The workers and the target were changed from outside, and another process timed a bare `fsync` and a bare wake-up.
Before the start, p99 was 5 to 6 ms for reads and 9 to 12 for writes.

| Workers and target | To the cutover, s | p99 of reads, writes, ms | Of an `fsync`, a wake-up |
|---|---|---|---|
| As they were | 13.6 | 61, 81 | 8.0, 4.0 |
| The target's files in memory | 8.0 | 51, 64 | 5.4, 3.7 |
| **Their sessions at the least weight** | **12.6** | **15, 29** | 7.7, 2.7 |
| Both | 11.7 | 16, 27 | 5.6, 2.7 |
| Both, with `SCHED_BATCH` and slices of 10 ms | 11.9 | 16, 27 | 5.2, 2.3 |
| Both, with `SCHED_IDLE` and those slices | 11.6 | 15, 25 | 5.1, 2.4 |

The manual had blamed the disk, and so had we: we were about to write the target's log out in small pieces. The disk costs time, but little p99.
Long slices, which should let any other thread preempt, gave nothing alone either (58, 83 against 63, 93, on 4 cores).

The harm is far from linear. Capped at 100 MB/s, a sixth of full speed, writes went from 8.8 ms to 14.5. With only replay and the scrub left, they stayed at 11.
So on one machine 25% is used up before any row is copied.

## Design

While the live side is built in and busy, a worker with bulk work *stands aside*, and its calls ask the shards to. That means the upper half of its cores, and a session at nice 10.

| Question | Chosen | Not chosen |
|---|---|---|
| How? | Cores and the session's weight, which a process may take back | The idle class or a nice value, which it may not: the target would stay slow after the cutover. A second process for loads would have to share the shard's log |
| Where? | Where a variable says that the machine is shared, which `up` sets | Everywhere: a node with its own machine would lose half of it |
| When does it end? | 1 s after the last piece, or within 50 ms of a request of the application's | By order of the control nodes, which may not come |
| What of replay, in the same process? | A process whose timer is 250 ms late takes its place back for 10 s | Nice 19. On 4 cores that others kept full, 1 M rows took 24 and 33 s, against 5 s on half of the cores at full weight. The others' load was not steady |

The kernel's disk priority is left alone, since the disk was not the cause. A shard's followers get no call, and so do not stand aside.

**What half of the cores adds to the weight is not established.** It is there since a session's weight does nothing inside a cgroup, and leaves the application cores that are wholly idle.
`da4cf608` has the variants. Their one comparison met a host that withheld up to a third of the VM's time, so that p99 before the start ranged from 11 to 61 ms:

| 12 M rows, never braked | s | Reads, ms | Writes, ms |
|---|---|---|---|
| Throttle off | 13.4 | 12 to 85 | 22 to 118 |
| Nice 19 | 24.0 | 16 to 33 | 31 to 69 |
| Half of the cores | 32.2 | 61 to 110 | 85 to 223 |
| Both | Over 40 | | |
| A quarter of the cores | 26.1 | 22 to 29 | 27 to 69 |
| That and nice 19 | 33.7 | 13 to 25 | 24 to 53 |

Once the host was quiet, half of the cores at nice 19 took 63 s by default, with reads from 5.1 to 7.2 ms and writes from 7.5 to 12.9.

## A lull is at the floor

A trial compared work with none. Harm that comes with any work at all then pushes the budget down for ever, and wins nothing.
In the simulation, with 60% of such harm and twelve seeds:

| | Rate in floors: middle seed, worst | Where only the floor spares production |
|---|---|---|
| Before | 0.7, 0.7 | At the floor |
| Learn the harm at the floor, and allow that much more. Not committed | 12, 1.4 | The budget rose to over three floors |
| **Under the brake, work goes on at the floor in a lull** | **66, 54** | 1.0 to 1.4 floors |

The second has no state to go stale. Its price is that `max_slowdown` no longer counts what the floor's own work costs, so `status` now gives the growth since the start as well.
At first the bytes of the lulls counted towards the rate between them, which set off long rests for nothing.

## Result

In three pairs of runs with 4 M rows, `ac8f529e` was stopped twice and took 16 s once, and `38afe724` took 16, 21 and 12. They time both changes together, with others that came between.
The median fell from over 33 s to 16. Neither change was timed alone with default settings.

**The goals of twice the unthrottled time and 25% are missed.** p99 grew by 41% to 193%. And in one run with 20 M rows the copy had not ended after two minutes.
Its budget was not recorded. A bare wake-up was hardly slower than before the start, so the brake had probably gone down again: a short run gains from the speed that it gathers at first, and a long one does not.
What remains at full speed, 2.5 times the p99, answered to neither the disk nor the class. The host's own sharing of cores may be a part of it.

A lone PostgreSQL, and a source on cores of its own, were not measured again. Nothing stands aside for them.

## A write's p99 on three replicas had not grown

It had been measured at 9 ms on cdd95ac and 14 to 18 on v0.4.0, with no migration. Nothing in the write's path between them adds a wait with three replicas, and it did not show again.
These took turns, with 500,000 rows under 6,000 writes and 30,000 reads a second. The earlier runs may have had more rows.

| | Writes' p99, ms |
|---|---|
| cdd95ac | 13.7, 8.3, 7.9 |
| ac8f529e | 9.9, 9.1, 8.1 |

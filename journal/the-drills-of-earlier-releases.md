# The drills of earlier releases, run by run

Each run had a virtual machine of 8 cores to itself, with all its servers on it. **No check of an answer failed. On a sharded MongoDB with a frozen member, the limits on waiting were missed.**

## On the built-in engines

`run -throttle -duration 4m -switches 8 -sleep 30s -rate 400`, which leaves the migration's settings at their defaults. No check failed.

| Seed | Calls | Transfers | Faults | Of those, on readers | Switches made, of those tried | Write pause: median, longest |
|---|---|---|---|---|---|---|
| 4 | 148,732 | 17,568 | 189 | 93 | 32 of 33 | 89 ms, 1.4 s |
| 5 | 166,074 | 22,048 | 147 | 54 | 32 of 32 | 71 ms, 2.3 s |

Slow links, jumping clocks and power losses need separate machines, and were tried only [on an earlier build](the-drill-on-real-databases.md#earlier-runs).

## On PostgreSQL and MongoDB

`databases -duration 0s -keys 3000 -rate 30`. Seeds 536 to 541 had `-migrations 2 -switches 9 -first-rollbacks 'pause (primary|config server)'`, the even ones with `-etcd`, and 536 and 539 with `-standby`.
Seed 542 had `-migrations 1 -switches 30 -only 'pause config'`. Together they made 111,780 calls, 28,235 payments, 315 faults and 138 switches.

| Seed | Faults | Switches made, of those tried | Write pause: median, longest | A payment's longest wait | Checks that failed |
|---|---|---|---|---|---|
| 536 | 42 | 18 of 28 | 1.6 s, 13.8 s | 13.7 s | None |
| 537 | 42 | 18 of 27 | 0.8 s, 13.9 s | 14.4 s | application's wait |
| 538 | 42 | 19 of 23 | 0.9 s, 13.5 s | 35.5 s | application's wait |
| 539 | 42 | 17 of 26 | 1.5 s, 23.4 s | 35.2 s | write pause, application's wait |
| 540 | 42 | 17 of 26 | 1.8 s, 13.6 s | 14.0 s | None |
| 541 | 42 | 19 of 23 | 1.1 s, 13.6 s | 14.4 s | None |
| 542 | 63 | 30 of 47 | 0.9 s, 8.7 s | 13.7 s | write pause, application's wait |

All 62 switches that met no fault were made, and paused writes for at most 1.9 s. Eleven switches paused writes for over 5 s. Each was a rollback that met a frozen member of MongoDB, and was given up.
These are all the faults under which a payment waited for over 5 s:

| Fault | Longest wait | Within 5 s of the databases' own failover |
|---|---|---|
| The config servers' primary frozen in a switch | 24 s | **No, in 3 of 39.** See [the step that needs that primary](../docs/known-issues.md#a-stall) |
| A shard's primary frozen while MongoDB is live, in a switch or outside one | 35 s, until it woke | **Not shown, in 3 of 12.** A transaction stayed prepared all that time, as an application's can with no Tidemark, and those runs did not record whose it was. The other nine took at most 14.4 s |
| The config servers' primary frozen outside a switch, once | 26 s | Yes. The twin waited as long |
| A shard's secondary frozen as a rollback began, once | 14 s | Yes. The twin waited 13 s. When it happened again, the other secondary had been copying from the frozen one |
| Every connection of Tidemark's to the routers silent in a cutover, once | 11 s | No limit applies |

Under every other fault a payment waited at most 4.5 s.

## Losing a node under traffic

`loss -rate 120000 -keys 50000`, on an earlier build: 20,000 writes and 100,000 reads a second, open loop, with the source live. That is a quarter of the design's peak.
The node, a leader where its role has one, stays lost for 8 s, and the figures cover those. Lag is the age of the stalest of 64 hot keys on the standby,
so it also counts time in which the live side takes no writes. The disks were in memory, and the machine was shared (32 cores, load average 38 to 84).
Other tests filled it during the last four rows.

| Lost for 8s | Calls/s | Failed | p50 | p99 | p99.9 | Highest lag | Lag under 1s after |
|---|---|---|---|---|---|---|---|
| nothing | 120006 | 0 | 10.1 ms | 23.3 ms | 30.0 ms | 0.15 s | 0.00 s |
| control-2, kill | 120006 | 0 | 9.1 ms | 21.2 ms | 26.9 ms | 0.14 s | 0.00 s |
| control-1, pause | 119992 | 0 | 9.3 ms | 21.2 ms | 26.9 ms | 0.15 s | 0.00 s |
| source-primary-1, kill | 119991 | 0 | 10.4 ms | 548.9 ms | 614.4 ms | 0.78 s | 0.00 s |
| source-primary-0, pause | 120006 | 0 | 9.9 ms | 745.5 ms | 811.0 ms | 1.02 s | 0.97 s |
| source-storage-0, kill | 119997 | 0 | 7.4 ms | 24.8 ms | 72.7 ms | 0.14 s | 0.00 s |
| source-storage-0, pause | 119981 | 0 | 6.3 ms | 126.0 ms | 215.0 ms | 0.13 s | 0.00 s |
| target-0, kill | 119998 | 0 | 6.3 ms | 14.0 ms | 19.7 ms | 0.99 s | 0.00 s |
| target-2, pause | 120005 | 0 | 6.5 ms | 15.2 ms | 18.7 ms | 1.03 s | 0.98 s |
| worker-0, kill | 120006 | 0 | 6.6 ms | 18.2 ms | 26.9 ms | 1.80 s | 1.80 s |
| worker-1, kill | 120014 | 0 | 7.0 ms | 16.3 ms | 21.2 ms | 1.72 s | 1.77 s |
| worker-2, kill | 120015 | 0 | 18.2 ms | 59.9 ms | 89.1 ms | 0.19 s | 0.00 s |
| worker-0, pause | 120022 | 0 | 11.6 ms | 36.4 ms | 44.5 ms | 0.16 s | 0.00 s |
| worker-1, pause | 118334 | 0 | 39.4 ms | 121.9 ms | 141.3 ms | 0.25 s | 0.00 s |
| worker-2, pause | 118749 | 0 | 111.6 ms | 712.7 ms | 729.1 ms | 2.14 s | 1.89 s |
| gateway-0, kill | 119798 | 294 | 290.8 ms | 598.0 ms | 614.4 ms | 0.68 s | 0.00 s |
| gateway-0, pause | 104456 | 0 | 2261.0 ms | 3440.6 ms | 3506.2 ms | 2.66 s | 7.99 s |

The goal is lag under 1 s within 5 s, at the design's peak of 480,000 calls a second. **That is not shown.** At a quarter of it, 15 of 16 losses met the goal, and the paused
gateway did not. At half, with a load average of up to 99, 8 of 16 did. That machine did not carry the peak with three replicas even with no node lost. [With one replica](figures-of-the-built-in-engines.md#at-the-peak) an idle one does.

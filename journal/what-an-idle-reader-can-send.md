# A busy built-in source is read as fast as its idle time and its fastest copy allow

## Problem

The goals were twice the unthrottled time and 10% for a source on cores of its own, and 1.5 times with a third of the unthrottled growth on one machine. Neither had been timed with the share.
All tables are of a VM of 32 cores, with three runs of each in turn, and every value checked. Cells with two figures are reads / writes.

## Everything on one machine

`bench migrate --rows 20000000 --workers 8 --source-nodes 4 --target-shards 4 --transfer-fraction 0 --switches 1 --warmup 2s`, on `0a317db0`. The host withheld cores in four of the six runs.

| | To a verified cutover, s | p99 before the start, ms | Until ready |
|---|---|---|---|
| Default settings | 31.5, 29.2, 30.9 | 7 / 9; 14 / 20; 10 / 14 | 13 / 93; 24 / 89; 24 / 48 |
| Throttle off | 31.3, 29.7, 27.5 | 32 / 33; 8 / 9; 9 / 10 | 746 / 340; 162 / 174; 75 / 512 |

The time is 1.04 times, and the middle run's p99 rises by under a third of what it does unthrottled. The brake never came on: standing aside does it all. The writes still wait several times as long, probably for the one disk.
What `status` reported was not compared with these figures.

## The source on four cores of its own

`scripts/slowdown --rounds 1 --rest 2s --rows 1500000 --writes 5000 --reads 25000 --transfer-fraction 0`. The controls were within 23 points.

| | To ready, s | Growth of p99, % | The readers' CPU, s |
|---|---|---|---|
| `0a317db0`, throttle off | 4.7, 2.8, 2.7 | 986 / 452; 1,361 / 763; 842 / 589 | |
| `0a317db0` | 10.8, 7.1, 8.6 | 47 / 31; 25 / 39; 39 / 39 | |
| With [trials and cuts in proportion](harm-that-noise-hides.md), and other work that came between | 10.0, 13.8, 12.5 | 20 / 28; 34 / 36; 26 / 43 | 3.6, 4.0, 4.1 |
| **And gathered writes** | **11.2, 7.2, 8.6** | **28 / 34; 27 / 39; 36 / 32** | **3.5, 2.6, 2.7** |
| And late timers. Not kept | 7.4, 16.1, 10.1 | 38 / 38; 28 / 37; 27 / 31 | 2.7, 3.5, 3.0 |

**Both goals are missed: three times as long, and about 30%.** The new controller was slower here, and gained no p99 that these runs can show. Its long runs left the most idle time unused, so it had braked.
The likely cause is that it acts on the first count, after 5 s, where the old one waited until a job of this size was over. Growth is then really over the limit, but most of it does not answer to the share.

- **Gathered writes.** TLS made a system call for each 16 KiB. Giving the kernel gRPC's whole buffer takes the two ends from 2.4 to 2.7 ms of CPU a megabyte to 2.0 to 2.2, in `BenchmarkBulkWithinTLS`. Its gain in time is within the spread.
- **Late timers.** Go's monitor thread had 16% of a reader's profile. A timer slack of 1 ms showed no gain.
- **The sweep of sums fetches half as many bytes as the copy,** since each of 900 tables costs pages of 128 KiB for its first row and its sums. These were one or two runs each on two cores, with a million rows:

| | The sweep's MB | Its readers' CPU, s | The copy's |
|---|---|---|---|
| As it is | 155 to 192 | 1.0 to 1.5 | 2.1 to 2.5 |
| Pages of 16 KiB | 64 | 0.9 | 2.6 |
| The reader scans the sums itself | 46 to 55 | 1.3 | |
| Pages of 32 KiB, gathered writes, and a fixed guess in place of the first row | 38 | 0.5 | 2.1 |

The last is worth finishing. It needs the rows' width from somewhere else, and matters only for small tables.

### The roofline

The source had about 0.8 of a core idle, and the readers need 2.6 s of CPU for 800 MB. That is 3.3 s, so twice the unthrottled 2.8 s is within reach of the hardware. The readers used under half of the idle time even in the best runs.
They wait for a core at each call, and the share starts low. The 10% is out of this machine's reach: [a migration that never touches the source](checkpoints-without-a-flush.md) adds 26%.

"75% busy" cannot be set by the rate. Two cores were 87% to 89% busy under both 12,000 and 18,000 requests a second, since smaller batches cost more.

## A slow copy

Scans took a group's copies in turn, so a slow one got a third of them. Each now goes to the copy with the least product of its scans under way and their recent time. An unused copy's time is forgotten in seconds, so it is tried again.

One of three copies' readers was stopped for 380 ms in every 400, under `bench migrate --replicas 3 --source-nodes 1 --rows 700000 --tables 20`.

| | The copy, s | To a verified cutover |
|---|---|---|
| In turn | 3.9, 4.3, 4.3 | 5.6, 6.5, 6.1 |
| **The fastest** | **2.8, 3.3, 3.2** | **3.2, 3.7, 3.6** |

On an overloaded machine it won two pairs, by 22 s to 35 and 25 to 38, and lost one of 900 tables, by 24 to 13. With one copy there is no choice. The tail on hundreds of machines was not timed again.

## Not timed

Production that doubles and halves has run only in the simulation.

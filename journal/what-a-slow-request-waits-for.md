# What a slow request waits for, and why the brake lets go on one machine

## Problem

[Standing aside](standing-aside.md) had not ended the stall. By default 20 M rows on one machine were not copied in two minutes, and p99 still grew by 24% to 216%.
The goals were twice the unthrottled time, and 25%.

## Four waits

Each run is `bench migrate --rows 8000000 --workers 8 --source-nodes 4 --target-shards 4 --transfer-fraction 0` on a VM of 32 cores, with a brake that never comes on.
A build that was not kept pinned each role, and added up `schedstat` for the live side's threads and the steal time in `/proc/stat`. Figures are from the copy, and in brackets from the 3 s before the start.
"Apart" has the workers, target, readers and control nodes on the upper 16 cores, and the source and the gateway on the lower.

| | To the cutover, s | Reads' p99, ms | Writes' p50; p99, ms | Threads that wait for a core | Cores that the host withheld |
|---|---|---|---|---|---|
| Throttle off | 7.3 | 43 (7.0) | 29 (6.1); 60 (10.1) | 14.7 (4.3) | 2.2 |
| | 12.1 | 40 (13.7) | 20 (7.0); 64 (17.2) | 12.0 (4.6) | 0.2 |
| Replay alone | | 7.4 (7.7) | 7.4 (5.8); 11.9 (10.4) | 2.6 (4.3) | 0.4 |
| **Standing aside** | 10.2 | 9.3 (7.9) | 11.1 (6.1); 21 (10.4) | 3.9 (4.3) | 0.2 |
| | 14.5 | 21 (7.5) | 23 (6.5); 43 (10.4) | 4.1 (3.9) | 6.1 |
| Apart | 11.2 | 7.1 (6.5) | 9.6 (5.4); 116 (9.1) | 2.3 (1.5) | 0.0 |
| | 14.5 | 26 (12.7) | 18 (6.2); 124 (22) | 2.6 (1.6) | 3.3 |
| Apart, with the generator on the lower cores too | 12.3 | 44 (5.8) | 11.1 (5.6); 101 (8.8) | 2.7 (1.4) | 0.7 |
| | 14.2 | 25 (11.4) | 18 (10.1); 166 (21) | 2.5 (1.9) | 2.0 |
| The same, with the files of the target and the control nodes in memory | 10.5 | 7.1 (5.4) | 6.8 (5.1); 12.7 (7.9) | 2.9 (1.3) | 0.2 |
| | 11.0 | 6.8 (5.4) | 7.0 (5.2); 11.9 (7.9) | 3.1 (1.3) | 0.1 |
| That with `GOGC=1000` | 14.7 | 13.4 (5.7) | 8.8 (5.1); 24 (8.8) | 3.3 (1.4) | 0.8 |
| Apart with the generator, on only 10 cores | 9.2 | 14.0 (6.0) | 13.4 (5.3); 34 (8.8) | 7.3 (4.4) | 0.4 |
| The same on 23 | 25.1 | 16.3 (6.3) | 9.9 (6.5); 35 (10.9) | 3.9 (4.0) | 0.8 |

Two more runs pinned only the bulk roles. They took 13.9 and 15.5 s, with p99 of 11 and 13 ms for reads and 27 and 178 for writes.

1. **A core.** That was the unthrottled harm, and standing aside had already taken it away: no more threads wait than before the start.
2. **The disk.** The earlier entry cleared it, and was wrong: the wait for a core had hidden it. With the target's files in memory a median write is 2 ms slower than before the start, and with them on the source's disk at least 4.
   A commit on one replica has two syncs, and waits for the two of the group before it. The virtual disk has one queue, and a shard gave it up to 16 MiB at once.
3. **The host.** It withholds more time from a VM that asks for more. That was most of the harm in most runs, and only doing less avoids it.
4. **Replay** adds 14% to 39% to the writes' p99, in two stretches of 4 s, and nothing to the reads'.

A rarer collector gained nothing. We did not trace locks: with the first three causes gone, 1.5 ms of a read's p99 and 4 of a write's are left for everything else.
That is the roofline here, about +28% and +55%, so **25% is out of reach at this speed even with a second disk**.

## Cores: no class makes a shared core safe

A C program passed a message through 11 processes on 4 cores, beside 8 that spun.

| The spinners | p90, ms | p99, ms |
|---|---|---|
| None | 1.0 to 1.1 | 1.2 to 1.9 |
| In sessions of their own | 5.7 | 13.1 |
| Those at nice 10; at nice 19 | 3.6; 3.5 | 6.4; 6.1 |
| At nice 10, with `SCHED_BATCH` and slices of 100 ms | 1.5 | 4.3 |
| At nice 10, with `SCHED_IDLE` | 5.5 | 9.8 |
| `SCHED_IDLE` in the chain's own session | 0.9 | 4.1 |

Some wake-ups always wait about 4 ms, probably for the next tick. So only keeping off a core spares it, and the classes were left as they are.
Pinning the live side to the lower half was not built. It makes this VM faster even with no migration, so doing it only during one would have hidden harm, and it takes cores from production.

## The disk: loads go out in pieces

A shard that stands aside hands its log to the disk 256 KiB at a time, with `sync_file_range`, and then syncs. A leader's appends have its followers stand aside too, which they never did.
`go test ./internal/base/idle -run '^$' -bench Beside -benchtime 1x` times this by itself. Ten runs, on a disk that others used:

| A commit's wait, p99 in ms | Median | Least to most |
|---|---|---|
| Alone | 0.9 | 0.7 to 14.2 |
| Beside 400 MiB/s in syncs of 4 MiB | 8.0 | 6.0 to 12.4 |
| **Beside the same in pieces** | **4.4** | 3.1 to 14.5 |

Pieces were better in eight of the ten. In C, `O_DIRECT` was worse, and a sync after each piece was about as good.
The idle class for the disk was not tried, since the kernel may hold such a write for 10 s.

**No whole migration shows the gain.** Three pairs with 8 M rows met a host that withheld 3 to 10 cores. Writes' p99 in the copy was 43, 145 and 31 ms without pieces and 58, 106 and 50 with them, in step with the steal time.
They took 15.8, 17.4 and 11.2 s against 16.6, 16.6 and 12.6. Three pairs on 4 cores were bound by the cores at 55 MB/s, and had 23 to 28 ms without and 27 to 33 with. The followers' part was not timed.

## The brake lets go while production has room

Any useful rate adds more than 10% here, and a sixth of full speed adds nearly half as much as all of it. So a brake that works as designed goes to its floor, and the harm lasts for ever.

| Option | Why not |
|---|---|
| A wider default on a shared machine | It is the same noisy signal, and the host alone can triple p99 |
| A floor at half of the best pace | Standing aside already takes 1.4 times as long |
| Give up where the floor does not meet the setting either | On a lone PostgreSQL replay alone breaks it, and full speed would be far worse |
| **No brake while the lower half of the cores is under 90% busy** | Chosen. It looks at the one cause that grows without bound, and needs no trial |

The price is that `max_slowdown` then bounds nothing, as with a standby. `status` says so and gives the growth, and `max_rate` still holds.
A small machine is crowded, and is braked as before.

[The manual](figures-of-earlier-releases.md#built-in-engines-on-one-machine) has the runs with 20 M rows. **The 25% is missed.** The time is met in each of two pairs, though the slower run took 2.5 times as long as the best unthrottled one.
The sweep is now the larger loss: it took 2.7 times as long as unthrottled, with the workers, which decode the source's files, waiting for their half of the cores.

## Cores of its own, and three replicas

A built-in source on cores of its own was not measured again, and nothing here changes it. [Its roofline](an-idle-reader-beside-each-storage-node.md) at 85% busy is twice the unthrottled time.

The rise of a write's p99 on three replicas, with no migration, again did not show. In turn on 4 cores, with 300,000 rows under 1,000 writes and 5,000 reads a second,
cdd95ac had 9.9, 22.3 and 11.4 ms, and `604dbf28` 11.4, 12.7 and 12.2. That is a sixth of the traffic under which it was first seen.

## Against the baseline, on a quiet machine

`bench migrate --rows 20000000 --workers 8 --source-nodes 4 --target-shards 4 --transfer-fraction 0`, with default settings on 32 cores, in turn. The baseline has no throttle. No run had a violation.

| | `ff6c3e6` | `3dc650e0` |
|---|---|---|
| Start to verified cutover, s | 46.5, 32.7, 31.3 | 25.0, 22.6, 22.6 |
| Reads' p99 before and during, ms | 28 to 2,050; 21 to 1,330; 30 to 487 | 6.7 to 11.6; 6.3 to 10.1; 6.1 to 9.6 |
| Writes' p99, likewise | 20 to 106; 18 to 106; 20 to 95 | 9.1 to 24; 8.8 to 83; 8.0 to 69 |

So "about doubled" was too kind to writes. They grew eightfold in the two runs where the host took least, while reads did not. That points to the disk, which standing aside does not share out, and for which nothing now brakes.

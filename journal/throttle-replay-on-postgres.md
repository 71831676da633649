# The throttle: replay alone slows a busy PostgreSQL, and this is only partly solved

PostgreSQL 18 had 4 cores of a 32-core VM, under 3,000 writes and 15,000 reads a second from pgbench, over loopback. MongoDB and the workers
had other cores of that VM. "Tick" is the geometric mean of the p99 of each 200 ms. Cells are reads / writes.

## The problem

In three runs the throttle sat at its floor of 1 MiB/s, and p99 still grew by +79 / +77, +223 / +204 and +108 / +114%.
With the work held, it grew by +18 / +10, +141 / +165 and +121 / +117%, and the source went from 72% busy to 85%.
A first try at 6,000 writes a second was void: p99 was 10 s with no migration.

## The WAL sender

It took 24% of a core at 5,000 writes a second, three quarters of that in `send`. A small C program that sends as it does gave:

| Reader | Sender's µs a transaction | Lag |
|---|---|---|
| 64 KB window, resting 10 ms | 28 | 11 ms at worst |
| **The same, with `SO_RCVLOWAT` raised while resting** | **17** | 10 ms |
| 4 KB window and small segments, with that too | 13 | 19 ms, and it stalled with large segments |
| 16 KB window, resting 40 ms | 4 | 281 ms |

The second was kept. It helps only over loopback, and no run shows a gain in p99 from it.

The sender also wakes for every commit. It blocks once it has the first byte of a message from the client, so a reader can
hold it by sending the rest later. That was built, with a signal from the leader to stop before a switch. In random turns of 1 s, 15 of each:

| Held for | Tick | Source busy, from 66% |
|---|---|---|
| Not held, and no probes | +50 / +47% | 78% |
| Not held | +49 / +50% | 80% |
| 4 ms | +68 / +57% | 78% |
| 15 ms | +138 / +58% | 76% |
| 100 ms | +64 / +48% | 74% |
| 400 ms | +34 / +37% | 72% |

It saved CPU time, but p99 was mostly worse, probably because the sender then keeps a core for milliseconds. And a held server
checks no timeout, so a paused worker could hold up its shutdown. It was removed.

## The wrong guess

All of that assumed that any reader of the log must cost this much. The control that should have come first says otherwise:
`pg_recvlogical` raised the tick by only +5 / +4%, in runs where replay raised it by +53 / +50%. Then, in 18 turns of 1 s each, in a fixed order:

| Beside the traffic | Tick | Source busy, from 73% |
|---|---|---|
| An empty statement trigger like the fence's | -9 / -2% | 74% |
| Four spinning processes on MongoDB's cores | +14 / +18% | 75% |
| Replay, in its second second | +101 / +88% | 82% |
| Replay a second later, with the fence's triggers off | +82 / +72% | 83% |

That seemed to clear the trigger and the probes. But each is too small for a tick to show, and CPU time shows both.

## Where the cost is

These runs had 16 cores, 2,400 writes a second so that the source was again about 65% busy, and other work on the VM's other cores.
The figures are from each backend's `schedstat`, `pg_stat_statements` and `perf`.

| On the source | Share of one core | With `pg_recvlogical` |
|---|---|---|
| The WAL sender | 15% | 21% |
| The probes | 3% | None |
| One snapshot query a batch | 2%, or 9% with the 0.5 ms rest of a link that is not loopback | None |
| The log's head, schema and retention checks | 1% | None |
| The application's own backends | 7 to 21% more, of which `plpgsql.so`, for the trigger, is 3 | 0 to 3% more |

There is no one culprit. Tidemark's WAL is ten messages of 64 B a second. Its sender is the cheaper one. What it adds is many small batches,
160 a second over loopback. Each is a query on the source and a transaction in each lane of MongoDB. The application's backends
got cheaper with fewer batches, probably because one VM's cores slow each other. Near saturation, a few points of CPU time move p99 a lot.

Random turns of 1 s within the same migrations, 10 of each:

| Option | Tick | Source busy, from 63% | Tidemark's queries, of one core |
|---|---|---|---|
| As it was | +24 / +30% | 71% | 5.5% |
| As it was, resting 0.5 ms as on a network | +28 / +34% | 76% | 13% |
| Resting 50 ms, which would delay a switch | +15 / +19% | 70% | 4% |
| **Joining batches for 50 ms, or until a fence record** | +10 / +15% | 69% | 4% |
| **The same, resting 0.5 ms** | +9 / +15% | 70% | 3.9% |
| The same with no probes, resting 10 ms | +13 / +22% | 70% | 1% |
| Joining for 100 ms | +25 / +31% | 74% | 4% |
| `pg_recvlogical` | +12 / +15% | 70% | |

The two rows after the bold ones should be no worse than those, so the noise is 10 points or more. In an earlier, noisier run,
leaving out only the probes, the snapshot query or the writes to MongoDB showed no gain in the tick.

Then the manual's benchmark at 3,000 writes a second, before and after in turn. Its stretches of 6 s include the start.
Stray processes took about two cores during the first two pairs, until the middle of the second run after.

| By run | Tick, % | p99 of all requests, % |
|---|---|---|
| Replay alone, before | +61 / +52; +70 / +77; +6 / -4 | +73 / +85; +73 / +108; +2 / -7 |
| Replay alone, after | +39 / +54; +28 / +36; +34 / +41 | +49 / +71; +14 / -4; -57 / -45 |
| Throttled, before | +79 / +70; +85 / +87; +112 / +93 | +76 / +81; +79 / +96; +2998 / +621 |
| Throttled, after | +47 / +54; +49 / +51; +34 / +45 | +49 / +58; +21 / +2; -62 / -55 |
| `pg_recvlogical`, before | +55 / +27; +51 / +65; +7 / +15 | +171 / +114; +1197 / +615; -0 / +38 |
| `pg_recvlogical`, after | -2 / -0; +23 / +40; +5 / +12 | +18 / +25; -2 / +9; -39 / -18 |

The 10% is still missed. And `pg_recvlogical`'s 5%, from two runs, is not a constant: it ranged from -2% to 65% here.
Not tried: fewer probes, a cheaper trigger, a real network, and MongoDB on another machine.

## The stall after `start`

Read p99 in the worst 200 ms was 48, 11, 4, 4 and 4 ms in five starts. Within about 0.8 s the cluster opens 13 to 16 connections, and
their backends use 0.3 to 0.45 s of CPU time. The tables are described 13 times, mostly by backends with cold catalog caches, where
planning costs more than running. A source with one core to spare queues meanwhile. Describing once and sharing the result was not tried.

## Runs that are missing

The third run of each of the manual's PostgreSQL benchmarks is lost. The host withheld 355 s of CPU time during them, and the
last one, `Budget/gateway`, failed. Its logs pushed both the results and the reason out of the output that was kept.

# The throttle: replay alone slows a busy PostgreSQL, and this is not solved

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

So it is neither the trigger nor the probes. Some of it is one VM's cores slowing each other, which separate machines would not have.
The rest is unexplained. Not yet tried: a plain socket with no small window, fewer queries for visibility and for the log's
head, and MongoDB on another machine.

These turns also showed a stall in the second second after `start`: read p99 of 11, 24, 35, 21, 4 and 3 ms in six runs. Its cause was not found.

## Runs that are missing

The third run of each of the manual's PostgreSQL benchmarks is lost. The host withheld 355 s of CPU time during them, and the
last one, `Budget/gateway`, failed. Its logs pushed both the results and the reason out of the output that was kept.

# What a small call costs, and how to make fewer

## The problem

At the design size 60 gateways send 480,000 transactions a second to 400 storage nodes, or to 270 shards. That is 15 to 30 a second for each pair, so
nearly each one was a call of its own. Traffic alone took half of each one-core storage node, and at the peak five gateways timed out.

Unless it says otherwise, a figure here is from a shared 32-core virtual machine at a load average of 12 to 45, with TLS. Times varied twofold there, and counts hardly at all.

## Where the cost is

We expected stray packets: window updates, pings, headers sent apart from their data. There were none. We timed a server on one core that answers 900 empty calls a second
from 60 connections, three times for each way of calling:

| Way of calling | Server, µs a call | Client, µs a call | TCP segments a call |
|---|---|---|---|
| **Unary gRPC, as it is** | 169, 196, 445 | 597, 576, 399 | 2.8 |
| One gRPC stream for each pair | 141, 136, 142 | 463, 476, 378 | 2.8 |
| Bare TLS, the least that any protocol costs | 89, 140, 93 | 348, 236, 314 | 2.8 |
| Unary, with the server's socket calls hidden from Go's scheduler | 122, 162, 111 | 610, 586, 540 | 2.8 |

A call is a request, a reply, and most often a bare acknowledgement of the reply, since the pair's next request comes too late to carry it. The cost is waking up.
A storage node switched threads 8 times for each operation, and Go's monitor thread, which goes back to naps of 20 µs whenever an idle process makes a system call, took 24% of its time.
The read itself took 8%.

A stream saves about a quarter of an empty call and no packet, and where the network is a tunnel the packets are half of the cost. It would need its own deadlines, cancelling
and reconnecting, so we did not build it into the product. Hidden socket calls gain nothing once the read goes to a file, which wakes the monitor anyway.

`GODEBUG=schedtrace=2000000000` keeps the monitor from sleeping deeply, and so from starting afresh. It took a live shard from 353 to 239 µs an operation and from 4.8 to 1.2 thread switches
(one run each), and the empty call from 220 and 149 µs to 133 and 96. On 100 machines, one run each on hosts that differed in load, storage nodes went from 43% busy to 31%,
live shards from 65% to 52% and gateways from 50% to 38%, and the copy was no slower. It is not the default. A program can set it only by starting itself again, and the monitor then takes 10 to 20 ms to notice a thread that waits for the disk, so a small node
on a slow disk would read one block at a time.

## Fewer calls

| Option | Read calls a second at a storage node | Cost |
|---|---|---|
| One batch for all nodes, as it was | About 900 | |
| One call in flight for each pair | Not built. By arithmetic the same, until a call takes 50 ms | |
| **A budget of read calls for each gateway** | 360 | Reads wait about 100 ms at the peak |
| Gateways pass each read to the one that owns its node | Not built. By arithmetic 70 to 330 | See below |

With 16 or more nodes, a gateway's read queues take turns, at 600 a second for each of its cores. Under that rate nothing waits. Over it, the wait grows until the queues gather enough
to fit, so it cannot pass one turn for each node. A full batch needs no turn, and neither does a write.

One gateway of four threads, 400 storage nodes and 8,000 transactions a second is one sixtieth of the design size. For this run, small tables were cut into a range for each node.

| | Before | After |
|---|---|---|
| Messages from storage nodes for each operation, of which 0.1 are reports to the primary | 0.82 | 0.51 |
| Segments at the gateway for each operation, both ways | 2.75 | 1.80 |
| The gateway's CPU for each operation, µs | 230 | 186 |
| Reads' p50 and p99, ms | 45, 65 | 101, 150 |

Three more pairs ran at a load average of 80 to 160. The messages were 0.42, 0.84 and 0.79 before, and 0.46, 0.47 and 0.50 after: in the first, calls took so long that the old batches grew too.
Reads' p99 was 2.9, 0.19 and 0.65 s before, and 3.5, 1.8 and 0.26 s after, and the worst run after served 93% of its reads. We take those for the machine's stalls, and did not confirm it.
On 100 machines, under 40,000 reads a second, the 40 storage nodes went from 49% busy to 31%. With four nodes, calls and CPU are as they were, within the noise.

So the budget buys CPU with latency. Passing reads between gateways would give both, and we weighed it for long. It needs gateways to find each other, and makes one that is slow a burden on all.
It also weakens a promise: a gateway refuses a store that has lost a write which it acknowledged, and the owner may not have heard of that write yet. Relaying whole calls would keep the
promise, at the price of a second protocol. That is the next step if reads must be fast at this size.

Two waits are left in a read: up to 16 ms for a position, since a gateway's 400 queues would otherwise ask the primary without pause, and up to 40 ms for the node's next slice of the log.
The primary could name each key's last write, so that cold keys skip the second. That is not built: it saves a quarter of the wait, and no call.

## After the cutover

On 100 machines the shards were 70% busy at 1,850 operations a second each. The profile is flat: finding documents is 13%, syncs 11%, and most of the rest is the calls.

- **Each write had a sync of its own.** On a busy shard among 16 or more, a write now waits up to 10 ms, divided by the cores, for others. Syncs fell from 275 to 100 a second.
  The shards' CPU went from 609 to 529 µs an operation, half of them writes (one run each).
- **The reader of the change log made a call for nearly each write,** and its lane then held them for 10 to 27 ms anyway. The shard now gathers for up to 20 ms. A fence ends that wait.

## Scans waited for the log too

Each scan took the primary's newest position, and then waited for its node's next slice. With 400 nodes that allows a walk one scan of 2 MiB in 40 ms, whatever the machines can do.
We found it by reading the code: with 40 nodes the gap is 4 ms. A chunk's later scans now go on from the position of its first.

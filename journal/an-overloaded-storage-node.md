# An overloaded storage node

## The problem

On 1,000 machines, with 341 one-core storage nodes and 3.1 billion rows, the last node was saturated. The copy's last tasks took 45 s more, and the sweep's last four never ended.
Once the node fell behind the log, it grew from 0.8 GB to 3.9 GB in about a minute, and could no longer finish a TLS handshake.

## Why one node

Each table started on the group after the last table's end. A table with a range on every group brings that turn full circle, so all such tables ended on the last group, which took their appends.
We first thought that all 900 did. With narrow rows only the four largest do, but the ledger appends to a table in proportion to its rows, and they have 28%.

These figures are calculated from the ledger's table sizes, so they do not vary. Each is the busiest group's share of the appends, and then the fullest group's bytes over the mean.

| Where a table starts | 341 groups, narrow | 341 groups, wide | 40 groups, narrow |
|---|---|---|---|
| After the last table's end, as it was | 28.2%, 1.04 | 80.2%, 1.00 | 55.8%, 1.00 |
| On the group of its own number | 13.6%, 2.75 | 13.6%, 1.07 | 14.9%, 1.03 |
| So as to end on the group with the fewest appends | 13.5%, 1.71 | 13.5%, 1.13 | 13.5%, 1.17 |
| The same, for tables on every group only | 13.6%, 1.04 | 13.5%, 1.00 | 14.1%, 1.00 |
| **One group further, after a full circle** | 13.6%, 1.04 | 13.6%, 1.00 | 15.0%, 1.00 |

The last needs no guess at where appends go. The largest table alone has 13.5%, and no placement of key ranges can spread one table's appends.
Each table has always stored its first group, so the format is the same, and an existing table stays where it is.

## Why it collapsed

We pinned one node with 5 million rows to a core. For 30 s, 60 clients asked it for up to 384,000 keys a second in calls of 128, beside 10,000 appends a second and 8 scanners.
Half of the calls were reads at the log's head with 4 s to live, and half were a write's fetches, at an old position, with 250 ms.

Every call started at once, and ran to its end even if its caller had left. Hundreds stood inside Pebble, at the block cache's locks, each with an iterator, blocks and a reply.
Hundreds more waited in Go's scheduler. The log's goroutine had one turn in each round of them all, and 1% of the time. Slices of the log and snapshots did not show in the heap.

The machine was shared, at a load average of 150 to 215, and a node got a third to two thirds of its core. "Before" and "chosen" ran side by side on one core. The others are single runs.

| Option | Peak memory, MiB | Keys read a second | p50 of reads served, ms | p50 of refusals, ms | Scans | Recovery, s |
|---|---|---|---|---|---|---|
| Before, stopped at 4,000 MiB | 4,003, 4,043, 4,099 | 21, 42, 145 | 97, 297, 1,307 | 4,000 each | 0, 0, 3 | None in the 6 s until then |
| Eight turns a core, or one while a slice is applied | 2,395 | 4,036 | 2,562 | 3,497 | 43 | 4 |
| Each read also gives way; refuse if the line's head is 200 ms old | 2,242 | 11,904 | 2,205 | 160 | 718 | 3 |
| Each read gives way; refuse after 100 ms in line | 2,182 | 4,599 | 194 | 255 | 965 | 2 |
| **Give way each 10 ms; wait 1 s in a new line, 100 ms in a standing one** | 2,102, 2,099, 2,132 | 3,827, 2,564, 4,441 | 271, 277, 271 | 256, 262, 235 | 271, 251, 314 | 2, 3, 2 |

- **Turns alone bound memory, and do not help the log.** On one core a call mostly ends before the next begins, so turns are free while the queue is in the scheduler.
  A call must give way while it holds its turn. The others then reach the line, where they can be counted and refused.
- **The age of the line's head says too little.** At ten times the capacity, 200 ms of arrivals are 2 s of work.
- **A flat 100 ms refuses too soon.** With 750 single keys a second beside the scanners it served 267 of 375 reads a second, where all had been served.
  The chosen rule serves 320, 369 and 340, against 372, 373 and 376 before, with as many scans (515, 1,004 and 1,402 against 510, 999 and 1,335). Gateways send the rest again.

Nothing gives way until there is a line or a read has waited 200 ms for the log, so a healthy node's reads never queue behind a flush for it.

## What did not help

- Four turns in place of one while behind: 314 and 324 of those 375 reads, against 335 and 313.
- A rest of 100 ms before each scan that is in the way: 231, 365 and 359, and under overload 3,776, 1,617 and 2,133 keys a second.

## Wrong leads, and what is left

Our first builds used cgo, where Pebble's cache is outside Go's heap. They grew to 2 GB with turns or without, while the heap stayed near 100 MB. Releases have no cgo, and all figures above are without it.

There the cache is in the heap, which the collector lets triple. So scans alone take a node to 2.1 GiB, before and after. That is the plateau in the table, and no queue.

With 30,000 appends a second on that part of a core, reads' p50 was 1.1 and 3.2 s, and recovery took 2 and 5 s. The log goes first, but gets one time slice in each round, not all that it could use.

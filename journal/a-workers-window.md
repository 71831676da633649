# A worker's window, and workers kept for replay

## Problem

On 100 machines the copy did half as much for each node as on 25, and no node looked full. A worker held 12 MB for about half a second, which is the 20 MB/s that it moved.
Every chunk waits for its slowest shard, and among tens of shards one is always slow for a second or two.

Larger chunks were the first answer. They bought a sixth of the time and cost lag:

| Machines | A shard's part of a chunk | Loads in flight for a chunk | Copy, s | Lag p50, p99, s |
|---|---|---|---|---|
| 100 | 70 KB | 32 | 177 | 0.17, 0.44 |
| 100 | 280 KB | 32 | 148 | 0.50, 1.13 |
| 250 | 270 KB | 8 | 181 | 0.48, 1.23 |

Lag feeds back, since a chunk is held until replay has passed it. So two things had to be kept apart: how much a worker holds, which hides slow shards, and how much it has on the wire, which is what replay queues behind.

## Options

These are 60 M rows on 100 machines, one run each unless two are given, with a window of 256 MiB for the whole worker.

| | Copy, s | Lag p50, p99, s |
|---|---|---|
| 32 loads in flight for the worker | 29.1 | 0.37, 0.91 |
| 8 loads | 25.2 | 0.19, 0.53 |
| 32 loads, and an eighth of the workers only replay | 27.8 | 0.07, 0.19 |
| **About 3 MiB of loads, and an eighth only replay** | 28.5, 26.7 | 0.085, 0.19 |

We had taken lag for a queue in the shards. Most of it was in the lane's own worker, behind that worker's loads on its one core and link.
Giving up an eighth of the copiers cost nothing that we could measure.

The reserved workers filled up after a cutover, when every shard's log is a stream of its own. So they are reserved only during a copy, and the feeds spread again if most of them lag.

The end of a job then put every idle worker on the slowest storage node, where production's calls waited 1.4 to 2 s. A cap on each node's scans made that 0.5 s.

## Not built

These were judged by reasoning alone.

| Idea | Why not |
|---|---|
| Compress loads | Payloads shrink by 1.6 at best, and the cores are what is short |
| Spool a slow shard's parts to disk | It hides a stall, not a shard that is slower throughout. The window already hides stalls |
| Prove a chunk from the rows that the copy holds | The proof must read both sides afresh, or it misses a range that the copy skipped |
| Run workers on the storage nodes | It saves one hop of two, and takes production's cores |

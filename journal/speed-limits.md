# What stands between the built-in engines and their speed goals

The goal was a third of the baseline's time. [The result](figures-of-the-built-in-engines.md) is 43% of it, for 38% of its CPU: 12.6 µs a row, traffic included.

## Where the time goes

Of a median run's 14.3 s, the copy takes 10.5 and the sweep most of the rest. In similar runs of 12 M rows, the copy kept 20 to 24 of 32 cores busy and wrote 0.8 to 1.2 GB/s
to a disk that takes 1.6. The sweep kept 26 to 28 busy.

This profile is of 8 M narrow rows under light traffic, in µs a row for the copy and the sweep together. It ran on 18 cores of a busy machine, which inflates every figure. Entries overlap.

| Role | µs | Largest parts |
|---|---|---|
| Storage nodes | 4.4 | two scans 1.8, of which reading blocks 1.0; sending 0.6 |
| Target | 4.5 | writing and syncing the log 0.7, digests 0.5, applying loads 0.4, receiving and copying them 0.8 |
| Workers | 6.0 | mapping there and back for the sweep 1.1, mapping for the copy 0.6, receiving 1.0, sending 0.6 |

Waking and parking threads is about 1.4 more in all. `GOMAXPROCS=8` did not clearly lessen it. No part is over an eighth.

## What was changed in the copy

- **[Loads stay in the log's files](document-store-loading.md)**, which halved the target's CPU and memory.
- **Loads are admitted by bytes.** With 12 MiB in the log, replay's lag had a p99 of 158 ms, and with 4 MiB of 84, at the same speed. It is now 5.
- **gRPC does not copy bulk fields.** Its codec cleared and filled a buffer at each end. This was not timed alone.
- **Level 0 is compacted at eight sublevels, not two.** When loads went to Pebble, each flush spanned all keys, so each compaction rewrote the whole level below.
  Compaction fell from about 1.8 to 0.6 µs a row. Some of that work is only put off, and reads meanwhile check more filters.
- **No compression.** It was 6% of the target's CPU, on payloads that a fast compressor cannot shrink. Real documents will take more disk.
- **Three small tables share a slot.** A table of one chunk waits for its watermark and then for its shards, and 700 of them ended the copy
  with the machine mostly idle. This was not timed alone.

[Point reads](speed-point-reads.md) and [the sweep](speed-sweep.md) have their own entries.

## The limits

| Goal missed | Limit | Design that would lift it (none is built) |
|---|---|---|
| A third of the time; 3 M rows/s | A narrow row takes about 390 B on disk, so 3 M a second is 1.2 GB/s, about the most that any run sustained. The sweep cannot [hide behind the copy](speed-sweep.md), and the machine has little CPU left for it to. | Compress pages, if documents compress. Scans past Pebble's block cache, for which it has no call: blocks of 32 KiB saved about a tenth of the storage nodes' CPU in one noisy run, whose reads had a p99 of 1.2 s. |
| Wide rows at 80% of the disk | The disk is nearly idle for the first 0.4 s of a copy of 5 or 6 s. After that a shard has 5 MiB in flight, and more costs lag. Also, `dd` reuses memory, while a copy fills new page cache: on a new virtual machine `dd` itself wrote 312 MB/s. | Direct I/O for the log and the pages. |
| Lag under 100 ms in the copy | Replay waits for each sync of the loads ahead of it, on a disk that the copy fills and that the source's log shares. Three replicas put 60 MiB of loads in that one disk's queue. | Admit loads by the time that they take, not by bytes. Until then it is a trade against the copy's rate, which the throttle makes. |

## Coalescing against every version

Both are in the product; `every_version` picks the second. A backlog of 1.5 M changes, 30% of them on 100 keys, drained at 854,000 changes a
second forward and 786,000 in reverse when coalesced, and at 713,000 and 589,000 with every version (one run each). The gap is small because both
engines fold a key's writes within one batch before they store it, so the hot writes only cost their mapping and their place in the log. Coalescing stays the default.

[The peak, the pause and the backlog](speed-peak-and-replay.md) have their own entry.

# What stands between the built-in engines and their speed goals

The goal was a third of the baseline's time. [The result](../docs/performance.md) is 81% of it, for 70% of its CPU. On a quieter host, an
almost identical build took 14 s for 12 M rows, but the baseline was not run beside it.

## Where the time goes

This profile is the first 12 s of that 14 s run: 10,000 writes and 50,000 reads a second, on a 32-core machine that ran nothing else. Entries overlap.

| Role | CPU s | Largest parts |
|---|---|---|
| Storage nodes | 63 | scans 23, point reads 13, sending 7; reading blocks is 21 of these |
| Target | 84 | digests for the sweep 16, flushes 11, compactions 8, applying loads 6, raft log 5, committing 4 |
| Workers | 64 | mapping rows there and back for the sweep 15, mapping for the copy 9, gRPC 12, scheduler 5 |

The whole run cost these roles 21 µs a row, traffic included. No part is over an eighth of it, and 3 M rows a second needs under 10.

## What was changed in the copy

- **Loads are admitted by bytes.** A chunk of 2 MiB gives each of four shards half a megabyte, so four loads in the log were 2 MiB for each
  sync, and half the cores stood idle. Now it is 12 MiB. This very likely costs lag, since replay queues behind the loads:
  its p99 in the copy rose from about 105 ms to about 270 ms. Sizes in between were not tried, and should be.
- **Level 0 is compacted at eight sublevels, not two.** In a copy each flush spans all keys, so each compaction rewrote the whole level below.
  Compaction fell from about 1.8 to 0.6 µs a row. Some of that work is only put off, and reads meanwhile check more filters.
- **No compression.** It was 6% of the target's CPU, on payloads that a fast compressor cannot shrink. Real documents will take more disk.
- **Three small tables share a slot.** A table of one chunk waits for its watermark and then for its shards, and 700 of them ended the copy
  with the machine mostly idle. This was not timed alone.

[Point reads](speed-point-reads.md) and [the sweep](speed-sweep.md) have their own entries.

## The limits

| Goal missed | Limit | Design that would lift it (none is built) |
|---|---|---|
| A third of the time; 3 M rows/s | Each row is a Pebble key, inserted, flushed, compacted and read back through the block cache. Each byte is written twice, so 20 M rows are about 14 GB: 9 s of this disk. | Store a load as a page of documents in a file that the log only names. We estimate that pages alone save 3 of the 21 µs, so the scans and the mapping must shrink too. |
| Wide rows at 80% of the disk | Two writes cap it at 50%. | The same. |
| Lag under 100 ms in the copy | Replay shares each shard's log, sync and apply loop with the loads. | Loads outside the log. Until then it is a trade against the copy's rate, which the throttle makes. |
| Pause under 100 ms at the peak | The figure is the longest wait of any write, on a machine that the traffic alone keeps two-thirds busy. With a quarter of the traffic it is 43 to 57 ms. The switch was not profiled. | |
| Backlog of 1 M changes/s | The target reads each document that it replaces, to keep the collection's checksum: it spent 16 µs a change in all. | [A second key for each document](document-store-scrub.md), whose writes are blind. |

## Coalescing against every version

Both are in the product; `every_version` picks the second. A backlog of 1.5 M changes, 30% of them on 100 keys, drained at 854,000 changes a
second forward and 786,000 in reverse when coalesced, and at 713,000 and 589,000 with every version (one run each). The gap is small because both
engines fold a key's writes within one batch before they store it, so the hot writes only cost their mapping and their place in the log. Coalescing stays the default.

## A benchmark that measured itself

With one load generator, three runs at the peak achieved only 18,000 to 22,000 writes a second during the copy, and failed, with "pauses" of up to 28 s.
Four generators with a quarter of the keys each got the full rate from the same build. So the limit is in the generator, most likely its one
goroutine that sends writes. The pauses were its own queue, since a write's time runs from when it was due.

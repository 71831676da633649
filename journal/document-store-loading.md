# Loading the document store: rows, sorted files or pages

**Problem.** The copy should load 3 M narrow rows a second, and wide rows at 80% of the disk's speed, without holding up replay.
At first each loaded byte was written to the raft log, and again to Pebble, where each row was inserted, flushed and compacted.
That caps wide rows at half the disk. And replay waited in the shard's one apply loop behind every row.

Three designs were built. Pages won.

| Design | Commit | Outcome |
|---|---|---|
| Through the log, then a Pebble key for each row | `aa64017` | Remains only for loads that pages cannot take |
| Through the log, then ingested as sorted files | `7784663`, behind `ingestLoads` | Removed |
| **Through the log, and left there as pages** | `4ff50ec` | Kept |

## Rows against sorted files

`BenchmarkLoad`: 8 shards and 16 copiers in one process, while a probe moves a fence every 5 ms. The 32-core machine was shared
(load average 10 to 65), so the variants ran in turn, twice.

| Variant | 300 B, k rows/s | CPU, µs a row | Fence p50, ms | 15 KB, MB/s |
|---|---|---|---|---|
| Rows, values over 2 KiB separated | 1,290 / 797 | 8.7 / 10.1 | 31 / 53 | 597 / 657 |
| The same, with file writes buffered | 1,420 / 902 | 8.6 / 8.9 | 29 / 47 | 821 / 704 |
| Buffered, values over 128 B separated | 1,847 / 1,847 | 7.5 / 8.0 | 25 / 23 | as above |
| Each load ingested as files | 561 / 615 | 12.5 / 11.2 | 78 / 67 | 240 / 243 |

Ingesting was not profiled, but three costs are built in. Each load becomes files to sync and a change to the manifest, while the apply loop waits.
The tally must enter with the documents, and overlaps the memtable, which forces a flush. And the bytes are still written twice.
With hundreds of shards a load is 30 to 250 KB, so a file for each is worse again.

Separating values lets compactions move keys alone, and still applies to all that is written after a load. Random reads pay one more block:
1.03 M against 1.55 M reads/s in one pair of runs, and 0.37 M against 1.04 M in another.

## Pages

A load is a sorted run, and the log has already synced it on a majority. So the shard makes a hard link to the log's segment, and gives Pebble
one key for each 8 KiB: the page's key range, place and checksum. Later writes go to Pebble and hide the page's document. A load of any size
costs no file and no sync of its own, and raft replicates it as before.

The commit and its parent ran in turn: 10 M narrow rows under 10,000 writes and 50,000 reads a second, on a 32-core machine that ran nothing else.
The commit also has gRPC pass bulk fields without copying them, and maps the sweep's rows in memory order.

| | Rows | Pages |
|---|---|---|
| Copy, M rows/s | 1.28 / 1.14 / 1.17 | 1.70 / 1.82 / 1.40 |
| Start to cutover, s | 11.4 / 12.6 / 12.2 | 8.9 / 8.3 / 10.5 |
| Lag p99, ms | 137 / 141 / 162 | 55 / 77 / 87 |
| The target's CPU, s | 77 / 81 / 79 | 38 / 35 / 43 |
| A shard's peak memory, MiB | 1,298 / 1,307 / 1,335 | 634 / 614 / 599 |
| Reads' p99 on the source, ms | 89 / 71 / 71 | 112 / 108 / 133 |

The other way to write once is to ship files to the replicas outside the log, and have a command name them. That was not built. A replica that
missed a file would have to fetch it in the middle of applying, and files that no command ever names would need collecting. Its one gain is that replay would not share the log.

**Where a document lies is each replica's own business.** No answer, checksum or snapshot depends on it. That settled four questions at once:

- A snapshot writes pages out as plain documents, so its format is unchanged, and a restored replica simply has no pages.
- A load that overlaps a page, as after a worker's death, or that cannot be linked, is stored row by row.
- A mend first moves the pages of its span into Pebble.
- A segment also holds replay's commands, and its documents get overwritten. Once under 60% of a file is current, the rest moves into Pebble and the file goes.
  So a copy that is throttled to less than about 1.5 times replay's bytes is still written twice.

`TestPagesChangeNoAnswer` runs one random history on a replica with pages and one without, with crashes, trimming and reclaiming in between, and compares every answer.

**A link from an earlier run is never used again.** A backup made with `cp -r` turns the link and the segment into two files, and only the segment would grow.

**The price.** A read of a copied document misses Pebble's filters, seeks in the index of pages and reads 8 KiB past the block cache.
At the peak of traffic, finding documents was about half of a live shard's CPU. It was not timed against rows.

## The log's writer

With pages, wide rows wrote 1.1 to 1.2 GB/s to a disk that takes 1.6, and a third of the cores were idle. One goroutine copied a batch into the page cache and then synced it,
so it now writes the next batch during the sync (`cc15c7f`).

**That gain is not proven.** Wide rows went from 945 MB/s, in one run, to 1,031 to 1,086 in three, but on another host and with 5 MiB of loads in the log in place of 4.
Narrow rows are within the spread of either. Their lag's p99 was 75, 186 and 166 ms afterwards, so the deeper queue at the disk may have a cost. The two commits have yet to run in turn.

Single runs of the earlier build, 12 M narrow rows unless said, on a quiet 32-core machine whose host was shared:

| Variant | Copy, s | Lag p99, ms |
|---|---|---|
| 4 MiB of loads in the log | 5.9 / 5.6 | 85 / 83 |
| 12 MiB | 6.1 | 158 |
| 4 MiB, and writeback started after each entry (`sync_file_range`) | 7.4 | 83 |
| 300,000 wide rows, 4 MiB | 4.8 | 45 |
| The same, 16 MiB and early writeback | 4.4 | 112 |

So the bytes in the log set the lag, and buy little speed. The limit is now 5 MiB. Four C threads that each append and sync 2 MiB wrote 1.70 GB/s there,
and 1.72 with `fallocate` and 1.66 with `O_DIRECT`, so neither was built.

# Loading the document store: memtables or sorted files

**Problem.** The copy should load 3 M narrow rows a second, and wide rows at 80% of the disk's speed, without
holding up replay or a fence. The first version did 1.4 M. Its profile put 30% of all CPU in Pebble's flushes and
compactions, and only 9% in applying loads. Loads arrive as sorted runs, so ingesting them as files looked like the cure.

**How it was measured.** `BenchmarkLoad`: 8 shards of one replica and 16 copiers in one process, 8 M rows of 300 B or
200,000 of 15 KB, while a probe moves a fence every 5 ms. The 32-core machine and its one disk were shared with other
work (load average 10 to 65), so the variants ran in turn, twice. CPU covers the connector and the row generator too.
Compaction still owed at the end is not counted.

| Variant | 300 B, k rows/s | CPU, µs a row | Fence p50, ms | 15 KB, MB/s | CPU, µs a row |
|---|---|---|---|---|---|
| Memtables, values over 2 KiB separated | 1,290 / 797 | 8.7 / 10.1 | 31 / 53 | 597 / 657 | 181 / 165 |
| The same, with file writes buffered | 1,420 / 902 | 8.6 / 8.9 | 29 / 47 | 821 / 704 | 164 / 151 |
| **Buffered, values over 128 B separated** | **1,847 / 1,847** | **7.5 / 8.0** | **25 / 23** | as above | |
| Buffered, each load ingested as files | 561 / 615 | 12.5 / 11.2 | 78 / 67 | 240 / 243 | 388 / 383 |

**Ingesting lost**, and was removed; it is in commit 7784663, behind the constant `ingestLoads`. We did not profile it,
but three costs are built in:

- A piece of a load is 1 MiB, so that other commands can get between pieces. Each becomes files that must be
  synced, and a change to the manifest, while the shard's one apply loop waits.
- The tally and the applied index must enter atomically with the documents. They overlap the memtable whenever any
  other command has run, which forces a flush.
- Ingested values are not separated from their keys.

Larger pieces would spread these costs, and would hold up a fence for longer.

**Separating nearly every value won.** Compactions then move keys alone. Random reads pay one more block: 1.03 M
against 1.55 M reads/s in one pair of runs and 0.37 M against 1.04 M in another, at 2% and 14% more CPU a read. Its effect on
scans after days of random updates is not measured.

**A wrong guess.** Pebble's write calls, one a block, were a fifth of the CPU, and we expected buffering to remove most
of that. It saved 9% on wide rows and between nothing and 11% on narrow ones.

**The discard check** is a merge of the sorted load with two iterators, over documents and over markers. An iterator
seeks only when it has fallen behind, so a run that meets no stored key costs two seeks in all.

**Loads wait outside the log.** At most four pieces are in a shard's raft log at once, and none is admitted while
memtables or level 0 are piling up, so Pebble's own stall, which would stop every command, is not reached through loads.
Two pieces in place of four cut the fence's p50 from 26 / 21 ms to 18 / 14 ms, but the rate from 1.61 / 1.83 M to
1.10 / 1.35 M rows/s, and p99 did not clearly improve (98 / 97 against 144 / 77 ms). We kept four.

**The limit that remains.** Every byte is written twice, to the raft log and then to Pebble. Wide rows loaded at
725 MB/s just after `dd` wrote 1.4 GB/s to the same disk, which is half. Neither variant above can pass that. Reaching 80% needs the
logged bytes to be the stored bytes: files built outside the log, shipped to the replicas, and only named by a
command. That is not built. Narrow rows stand at 1.6 to 1.8 M a second against the goal of 3 M.

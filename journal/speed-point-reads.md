# Reading a key in a store that is larger than its cache

**Problem.** In the baseline, the four storage nodes spent 7 to 11 cores on 50,000 reads and 10,000 writes a second, before any
migration. The design's peak is eight times that.

**What the machine charges for.** A small program on the shared 32-core virtual machine measured 330 to 380 ns for a read that misses the
processor's caches, and 0.6 to 0.8 s to touch a fresh gigabyte. Huge pages cut the first to 200 to 230 ns and raised the second to
1.8 to 3.9 s, so we did not use them. A point read in Pebble is a few dozen such misses, and little else.

**The profile** (shared machine, 29 s of samples): 19.7 s in point reads, of which 10.0 s searched the memtables, which seldom had the key,
5.8 s read blocks, and 2.6 s opened an iterator on a file, once for each level and key.

| Change | Why |
|---|---|
| Pass the memtables by | `internal/engine/lsm` notes the last commit to write each key's hash. If that commit is in the files and in the reader's snapshot, an iterator over the files alone is exact. |
| `Get` for the other keys | A seek positions every level. `Get` stops at the first that has the key, which for a hot key is the memtable. |
| Ask in key order | The client sorts each node's keys, so the small upper levels keep their file open from key to key. |
| No range deletion in an empty store | A new node erased its disk. That one tombstone spanned every key, and ingested files cannot go below what they overlap, so the generated rows were still being compacted when traffic began. |
| 8 KiB blocks, no compression, no compactions set off by reads | Less to copy and check for each miss. |

These were not timed one by one. On a machine that ran nothing else, at the peak load and during a copy, a read cost the storage nodes
about 26 µs with the first and last of these changes (20 M rows), and about 15 µs with all five (12 M rows).

**What did not help**, in single runs of 12 M rows, where the unchanged build took 14.0 s to a cutover (and 22.1 s as the machine's first run):

| Variant | Time |
|---|---|
| Caches of 192 and 320 MiB in place of 512, so that freed blocks stay warm | 14.4 s |
| 16 KiB blocks and 6 MiB chunks | 15.3 s |
| `GOMAXPROCS=8` for every process | 13.6 s |
| A 256 MiB ballast, and two gateway batches in flight in place of four | 16.9 s |
| 4 KiB blocks with the small caches, at the peak load | did not finish in 38 s; the unchanged build took 19.8 s |

**A wrong guess.** At the peak, reads stuck at 166,000 a second during the copy, and we blamed the gateway's four batches in flight.
Twelve gave 172,000. Each of the two gateways was using about one core: a connection has one goroutine at each end. The load generator now opens a connection
for each 64,000 transactions a second. An application at that rate should list each gateway several times too.

**A bug that the tests found.** The commit counter is stored under the key `0xFF`. The document store read its durable progress with
an iterator that had no upper bound, so after a snapshot began to be restored it took the counter for its progress, and the replica stopped.

**The limit.** Of a read's 15 µs, about half is Pebble's block cache missing: allocating, reading, checking, inserting and evicting a block for one row.
Pebble has no way to read past its cache. Going much lower needs a cache that holds the data, or a file format of our own.

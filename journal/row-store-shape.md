# The row store's shape

## The problem

The source has to have one ordered log and take 80,000 writes/s, 30% of them on hot keys, while it serves 400,000
reads/s and holds more rows than one machine can. Hundreds of storage nodes and migration workers each want a part of
that log. One primary therefore orders commits and stores no rows, and storage nodes follow it.

The figures below come from the package's benchmarks, on a shared 32-core machine at a load average of 20 to 42. The same
binary varied by 2x between runs, so small differences mean nothing. Options marked "not built" were weighed on paper only.

## The log holds effects, decided by one goroutine

- **Log the operations, and have each replica run them** (not built). An update needs its old row, which is on a storage
  node, so every replica would fetch, and applying the log would wait on the network.
- **Lock rows, and commit each transaction alone** (not built). A hot key then gets one write a sync: under 1,000/s at the 1.3 ms
  that a commit takes here, against the 24,000/s needed.
- **Chosen: one sequencer runs whatever has queued against a cache, and logs the resulting rows as one entry.** The fence and the
  cursors are checked there too, so every entry is valid, and a reader of the log needs no state to know what counted.

Only one entry is in flight. Several would need the fence, the cursors and the cache to be speculative, and to unwind
together. With one, additions ran at 173,000 to 210,000/s with 30% on a single row, and the sequencer took 2% of the process's
CPU while Pebble's point reads took 41%. So the sequencer is not the limit.

A transaction that misses the cache leaves the round, and its caller fetches. The fetch need not be at the head of the
log, only at the last write that has left the cache, so a storage node that lags a little does not delay writes.

## Reads pass the primary by

A read takes a position from the primary, in a call that concurrent readers share, and reads at or after it. That is not atomic for
several keys on several nodes: with "at or after" alone, the transfer test saw a wrong total within its first 30 transfers.
Sending such reads through the primary (not built) would put rows on its link, and retrying until the nodes agree (not built)
might never end on a hot key. So each storage node keeps a Pebble snapshot for each commit of the last second, and answers
as of the exact position.

Every scan also takes a position. That costs one shared call a chunk, and leaves nothing to prove about copies that were
down when the migration began.

## A sum for each row, in a key space of its own

Sums for each bucket (not built) need the old row at every write, which turns blind writes into random reads, the dearest thing that
the nodes do. A checksum inside the row (not built) cannot show a removed row. So each write also stores an 8-byte sum under
the same key in another key space, and a scrub walks the two side by side. It doubles the number of keys written, and names the
exact keys. One node scrubbed 2.3 M rows/s, and replay still ran at 241,000 to 460,000 rows/s.

## Slices are cut once

Each entry is decoded once, and its keys are hashed once for all readers that slice alike. The first version let each
reader that missed the cache of entries go to disk. With 256 readers behind, they all loaded the same entries, which took 85 of the 117 CPU
seconds spent serving the log, and the backlog drained at 1.25 M changes/s. With one loading for all, it drained at 1.98 and 2.15 M/s.

Readers that are up with the log share a budget of one message each 25 µs, so 400 readers get one each 10 ms. A fence record ends the wait.

## Noticing a primary that went back in time

Comparing log indexes is not enough: a primary on an old disk soon passes the storage nodes again, with different entries. With that check
alone, a test had a storage node answer from a history that the log no longer held. Each leadership now starts an epoch with a name
that is not used twice, and a position is an index and an epoch. A single primary can still take writes between such a restart and
the first report from a storage node. Three replicas are the remedy for that.

## What did not matter

Blocks of 4 KiB against 16 KiB: the point reads of one benchmark run cost 93 and 88 CPU seconds. They stayed at 16 KiB.

## What the tests missed

Four rules were taken out in turn. The cluster tests caught the exact read and the epoch check. They still passed without the check that a
fetched row is no older than the cache, and without the rule that the log's cap never trims a group's only copy, because
both need timing that they seldom reach. Each now has a direct test that fails without it.

## Wide rows are not tuned

One short run with 80,000 rows of 15 KB, at a load average of 43, gave 8,200 additions/s, 12,700 replayed rows/s, 23,900 random reads/s and
33,200 scanned rows/s (500 MB/s). An addition logs its whole row. Logging only the changed columns has not been tried.

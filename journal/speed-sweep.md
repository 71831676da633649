# The sweep: one pass, after the copy

**Problem.** In the baseline the sweep took 12 to 17 s of the 34 to 51 s to a cutover. It made two passes. The first read the source's rows
and sought each on the target. The second read the target's keys, shard by shard, and sought each on the source, which read
every source block once more for each shard.

| Option | Outcome |
|---|---|
| Count keys in place of the second pass | Not built. Under writes the counts never agree exactly, and a missing key hides an extra one. |
| Compare one hash for each range | Not built. A single write in flight spoils a range, and all that it saves is 40 bytes a row on the wire: both ends must still hash every document. |
| **Merge each chunk with the shards' digests for its range** | Each shard lists the keys and digests that it stores between the chunk's bounds. Missing, different and extra keys fall out of one merge, with no seeks. |

The chunks' ranges tile the table, the empty ones included, so no key of the target escapes. The proof is as strong as before: the shard hashes the
bytes that it reads back, and the worker maps each document back to its row. A key in doubt takes the old path.
This needs a source whose ranges are ordered by key bytes (`Layout.Keyed`) and a target that lists digests (`side.Comparer`). Other pairs, and the
built-in pair while the target is live, still make two passes.

**Reading back what replay wrote** made one call for each table, eight at a time, so 10,000 changes over 900 tables took 900 calls a node.
After a backlog of 200,000 changes the proof took 20 to 30 s to catch up, on a shared machine. Both engines now answer any number of
tables in one call (`side.Gatherer`).

## Trailing the copy

The trailing variant cut the first copy into four jobs by table, and put each job's sweep ahead of the other copies. It is commit `147952f`.
One run each, of 12 M narrow rows under 10,000 writes and 50,000 reads a second, on a 32-core machine that ran nothing else:

| | Start to cutover | Lag while copying, p50 / p99 | Writes' p99 | CPU seconds of stores and workers |
|---|---|---|---|---|
| **After the copy** | 13.95 s | 67 / 174 ms | 49 ms | 253 |
| Trailing | 13.32 s | 73 / 414 ms | 83 ms | 252 |

The gain is within what other settings moved the time by. The CPU is the same, because the data fits the page cache either way. The lag's p99 more than doubled, most likely
because each job's end starts a new generation, which restarts every lane. So it was removed.

Once loads were [pages](document-store-loading.md), the copy left a third of the cores idle, so the same commit was applied and tried again, with the same rows and traffic:

| | Start to cutover | Lag while copying, p50 / p99 |
|---|---|---|
| **After the copy**, two runs | 9.0 s, 8.3 s | 40 / 85 ms, 34 / 83 ms |
| Trailing, one run | 10.3 s | 46 / 332 ms |

It lost again, though the host was busier in its run. Sampled every 0.4 s, the disk stood idle during each part's sweep: that took every slot, so the two never overlapped.

Comparing each chunk just after its load would save the second scan, about a sixth of the CPU. It was not built: that sweep would share the copy's
ranges, and so could not catch a range that the copy skipped.

## Making it cheaper

- **Map a chunk in memory order.** Each shard's goroutine mapped its own rows, which lie scattered over the chunk, and waited for memory at each.
  Now one pass makes every digest, and the merges run over packed lists.
- **Do not read tables to size them.** A span under 4 MiB on disk was counted row by row, which with 900 tables was nearly half the data, on one core a node,
  and three times: for the check, the copy and the sweep. We noticed because 12 M rows took 11.3 s in 900 tables and 8.0 s in four. A call now counts 16 MiB and estimates the rest.

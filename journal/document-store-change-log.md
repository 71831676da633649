# The document store's change log holds effects, stored when a command is applied

**Problem.** Reverse replay and the proof need whole documents as they stood after each write, also after a restart
and from a new leader. A command such as "add 5" does not say that. And a standby shard's log is watched for foreign
writes all through the copy, while nearly all that it logs is bulk loads.

| Option | For | Against |
|---|---|---|
| The leader executes and logs effects; the raft log is the change log | A document is logged once; replicas cannot diverge | The leader must execute against state that is not yet committed, and undo it when deposed. Readers must skip loads by an index or by reading them. A slow reader keeps every load on disk. |
| **Every replica executes, and stores the effects in Pebble** | No speculative state. Loads and replay write nothing there, so there is nothing to skip. The raft log is trimmed at each flush, and snapshots carry the change log. | An application's write is stored once more. Every replica spends the CPU. |

We built only the second. With the extra write, 8 shards took 289,000 and 220,000 increments a second in batches, on a
shared 32-core machine, against the 80,000 needed. Nothing is stored outside a migration.

Fence, cursors, gates and the applied index go into the same Pebble batch as the documents. Pebble needs no
write-ahead log of its own: a crash leaves the state of some earlier command, and the raft log supplies the rest.

**What it costs in safety.** Replicas agree only while their bytes do. If one has silently lost a document, a
transaction that needs the document is refused there and commits elsewhere. The scrub reports the lost document's
collection, [and after the mend each other one that differs](what-followed-from-a-lost-document.md). Pebble's block checksums stop a replica that
reads rotten bytes, so this takes damage that gets past them.

**Lanes.** Replay of distinct keys, in batches of 2,000, ran at 694 / 568 / 327 thousand changes a second with one lane
a shard, and at 859 / 532 / 552 with two, in three pairs of runs under other load. We took two: the connector encodes
one batch while the shard applies the other.

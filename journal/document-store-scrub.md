# Finding changed and removed documents on each replica

**Problem.** A replica must find, alone, any document that was changed or removed behind its back, while writes go on.

| Option | Finds removal | Names the key | Cost on the write path |
|---|---|---|---|
| A checksum in each document | No | Yes | A hash |
| Sums in many buckets | Yes | A bucket | Reading the old document, and a second write for nearly every change |
| A second key for each document, with its hash | Yes | Yes | Twice the keys in every load |
| **A checksum in each document, and their sum for each collection** | Yes | For a change; a removal names the collection on that shard | Reading the old document, and one write a collection a command |

Only the last was built. Loads are most of the writes, and it adds only a hash to them. The price is paid by replay,
which must read what it replaces: in a profile of random keys, that read was about half of the 25 µs of CPU for each
change. The reads of a batch are sorted and spread over up to eight goroutines. If replay ever becomes the limit, the
second key is the option to measure, since its writes are blind.

One node checks 620 to 720 MB/s of warm 300 B rows, on a shared machine.

A [copied document that is still in its page](document-store-loading.md) has no checksum of its own. The page's vouches for it, and the scrub works out
its part of the sum. A page that fails is [a damaged file](damaged-files.md), as one of Pebble's blocks is.

**Damage can be laundered.** Adding to a damaged document makes a wrong document with a good checksum. So a write
that finds a bad checksum leaves a note under that key, which the scrub reports until it is mended.

**Sums must hold still.** A collection is checked in one Pebble snapshot, which the node holds between steps for up
to five minutes. If the snapshot is gone, that collection starts again.

**Mending needs two replicas at the same command.** Copying from a replica that is ahead would apply some increments
twice. So the damaged replica logs a pin. The sound one takes a snapshot there, and the damaged one waits there for
up to 1 MiB of it, for a second at most. If no replica is sound, the damaged one accepts what it stores and the others copy that.

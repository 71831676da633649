# Reading MongoDB's changes

Figures are from a shared 32-core machine under a load of 25 to 60, MongoDB 8.3, documents of about 300 B. CPU times are steadier than rates.

## Leaving out our own writes

The target's stream is watched for foreign writes while we write to it at full speed. Change events name no user, and someone may use our credentials.
They do name a transaction's session, so ours start with a fixed prefix, and the server drops them.
The driver has no setting for a session's id; we overwrite the bytes that it hands out, and the conformance suite fails if that stops working.
Version 2.11.0 still has none, among its session options or its experimental ones.

| Server CPU, µs a row | Alone | Watched | With post-images |
|---|---|---|---|
| Load | 23, 24, 24 | 26, 27, 24 | |
| Replay | 74, 64 | 81, 71 | 126, 85 |

Post-images cost replay a third or more, so they stay off as long as they can. Until the seal, a foreign update is reported with what the key holds now.
After it, a missing image is lost history. Turning them on for 900 collections took 0.9 s on a replica set and 15 s on two shards, too long for a switch.
So the seal does it only for up to 32 collections on a replica set, and otherwise the rehearsal does.
A sharded cluster now [goes without them](mongodb-without-post-images.md).

## A filter that cost 780 µs an event

With one table, matching the namespace in the first stage added about 6 µs to each event. With 900 tables, 50,000 events took 39 s:
the server moves such a match to its oplog scan, at a cost for each name. Matching a computed field, which it cannot move, took 0.6 s.

## One stream is one thread

| Reader of a backlog | Replacements a second | `$inc` updates a second |
|---|---|---|
| One stream, no pipeline | 65,000 | 31,000 to 34,000 |
| One stream, with ours | 40,000 to 44,000 | 28,000 to 29,000 |
| One of four streams that split the keys by hash (the whole backlog's rate) | 72,000 | 51,000 to 61,000 |
| Up to four streams over successive windows of cluster time | 56,000 to 107,000 | 38,000 to 58,000 |

Streams split by key each scan the whole oplog, at about 8 µs an entry, also while we only watch our own copy.
Windows share the scan out, open only while replies come back full, and need no merge. We chose them.
The first guess at a window's width was whole seconds, which overran the buffers and gained nothing.
Updates that need a post-image have not yet been seen at 80,000 a second on this machine.

## Bugs that tests found

- **A high watermark that was too low.** Reads use a snapshot at a cluster time, and that time was the watermark. On a sharded cluster the conformance suite read a
  later commit: a transaction across shards is visible from its commit time, but its events carry the later time at which each shard logged it. The clock is now read again after the read.
- **A scan that missed one `_id`.** Index bounds avoid the type bracketing of `$gte`, but a lower bound alone stops short of `MaxKey`. The last chunk now asks for it by name.

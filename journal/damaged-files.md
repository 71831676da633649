# A damaged file: replace the folder, report the ranges

## Problem

The scrub found rows that were changed or removed under a valid file. A flipped bit, a short file or a missing one
stopped the node instead, and its log named the file. With one replica, one bit cost the whole node.

## Options

| Way | Why, or why not |
|---|---|
| Keep running, and fail only the reads that meet the damage | Compactions fail on that file for ever. A shard cannot skip a command that needs the block, or its replicas diverge |
| Excise the range in place | Pebble reads the file to find the new bounds, so all of the file's range has to go. A file in level 0 spans nearly every key. It also destroys the evidence |
| Drop the file alone | Older versions show through, and deleted rows return |
| **Stop, survey, replace the folder, start again** | One path for damage met at start-up, in a read, in a compaction or by the scrub. The old folder is kept |

It costs a read of the node's data, with one replica a write too, and the room for both folders.

## The survey

It walks Pebble's merged view, so it never sees a stale version. After a failure it seeks at doubling distances until
a seek works, and steps back to the damage. So it needs no knowledge of the file format. A flipped bit lost 297 rows of
20,200 in the row store, and 170 in a page of the document store.

Flushes are now cut at the borders of the rows' key space. Before, one file held the rows and the node's position, and
losing the position loses the node.

## Lost rows must not read as absent

On a live side with one replica, "no such account" would be a wrong answer. The node keeps the lost ranges in a file
beside its data, and refuses the application any key there that has no row. The proof's reads are not refused, which is
how the keys come to be named. Writing a row again clears its key.

Lifting the refusal once the sides are equal was the first plan. It is wrong: rows lost before they were copied are
absent from both. So only `repair --accept-damage` lifts it, and a switch waits for that.
After `finish` or `abort` the same command asks the live side's nodes and lifts it there. It is not a part of `accept-loss`, which would then accept
more than `status` had shown, nor an `engine` command, which could hide a loss from a running migration's proof.

A shard runs its log again after a crash. A transaction that was acknowledged could then be refused for a lost document,
and its other writes would vanish. So a shard that stopped in good order drops its log, whose last commands nobody was
told of. Otherwise such a command stops it.

With replicas, a node empties itself only while its peers are sound. Else damage that lay unread on all three
would empty one after another.

## The cache hides damage

The scrub reads through Pebble's cache and its open files. So in a store of less than 512 MiB a flipped bit or a removed
file showed only after a restart. Each file's hash is now noted as it is written, and each step of a scrub reads 1 MiB of the files
themselves. Reading them all at every pass would have doubled the scrub's reads, to find damage in blocks that still give right answers.

## Surprises

- Four of the first twelve tests found no unreadable key. The flush at the stop had started a compaction, which read the
  damaged file from the cache and replaced it. Nothing was lost, and only the node's log tells of it.
- Pebble 2.1.7 panics when it reports a blob file that is missing or has a bad footer (`findOrCreateBlob` passes no
  metadata). The file system wrapper tries the footer first, and a survey puts an empty file in a missing one's place.

# Truncation, new columns and lost shards are all one thing: copy it again

## Problem

A table can change in ways that have no row events: `TRUNCATE`, a column with a default, a detached partition, a
shard that comes back empty. Other tools wedge on these, or miss them.

## Options

1. **Apply each event in the lanes.** A truncation would be a barrier across every lane of the stream, and would
   also have to cancel every chunk in flight. A default would be an update of every document. Each event needs its own
   protocol, with its own races against the copy.
2. **Halt on all of them.** Safe, but a nightly `TRUNCATE` of a scratch table would page somebody.
3. **Copy the table again under a new generation.** One protocol, which the first copy uses too.

## Decision

The third. No lane passes such an event. The leader notes the heads of both logs, has readers skip the table up to
there, and queues a copy. That waits until every cursor is past the event, wipes, opens the gate, and loads. A chunk
read before the event either lands before the wipe or is refused after it. A truncated table is nearly empty, so its
copy is cheap. A column appended with no default needs no copy, because a missing field already reads as null.

Gates are kept for each table and shard, so jobs need not know of each other. When a shard is lost in the middle of
the first copy, the old job's loads to it are refused and dropped, and the new job loads only that shard.

The source is never wiped. While the target is live, the same commands sweep the source and mend it key by key.

## Three changes that were decided later

- **A new enum value** used to copy the table again, and to halt it after a cutover, though no row had changed. A description now also lists the revisions that the table had
  before its latest values, so stored revisions keep their meaning. Doing nothing more would be wrong: a value that is added, used and renamed between two looks at the catalog
  passes for one that was added. So the table gets a repairing sweep, which only reads, and leaves the target whole meanwhile.
- **A column with a default** still copies the table again, unasked. The application will query that field, so every document has to be written in any case, and a copy also covers
  defaults such as `random()`. One update of all documents could not be refused when it came late.
- **A dropped table** halts, and keeps its documents, since the drop may be a mistake. The `recopy` that leaves it out now wipes them. Before, the application would have met them after
  the cutover, and a new table of that name could not join. The table is halted first, because only a copy ends a halt: a wipe that is then overtaken cannot leave a proven table empty.

## What was given up

A shard that went back in time could sometimes be rewound instead of copied, if its copy had closed and the log
still reached that far. But the log is released up to the checkpoint within a second or two, and only a shard that is
behind the checkpoint counts as having lost data. The rewind would almost never apply, so it is not built.

## Two holes found on paper

- A cursor of (generation, position) does not show a shard that goes back in time while the source is idle: the
  position is the same, and the loaded rows are gone. Cursors therefore count their batches, and an idle lane commits
  an empty one each second.
- The standby's log is watched for foreign writes through the same PostgreSQL slot that replay uses after a
  rollback. A slow watcher could read the application's first writes after the rollback, and release them before
  replay had started. So the log is released only up to a position that was saved in etcd while no switch was under way.

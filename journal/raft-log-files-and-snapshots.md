# One log on disk: write-ahead log, change log and raft log

## Problem

A bulk load should be written to a log once, and a slow disk must not cost an election.
Keeping raft's entries in Pebble would write each one to Pebble's own log and again at every compaction, so that was not built.

## Decisions

- **Segment files**, appended with one sync for all that has queued up. The engine runs without a log of its own, and says at start what it has flushed.
- **A torn tail is told from damage.** Each record says how much of the file was durable when it was written. A bad record is cut off only if no later one
  proves that it had been synced. With three replicas, damage inside the very last write is just an old disk. A group of one [keeps a record of it](damage-in-the-last-write.md).
- **A failed sync stops the replica**, and cuts the file back, because the kernel may go on showing bytes that the disk never took.
- **The raft loop never reads the disk.** The library reads old entries for a lagging follower in the goroutine that sends heartbeats. It gets entries of the
  right length that point at untouched memory, and the sender fills them in. The applier reads the files by itself too.
- **A snapshot carries the retained entries.** Otherwise replacing three disks in turn would erase the change log that a migration is reading, and force a recopy.
- **A snapshot is stored whole before it is installed.** That needs room for a second copy, but a broken stream costs nothing, and a crash during the restore is finished at the next start.
  The replica neither votes nor acknowledges while its engine restores.

## Numbers

`go test -bench . ./internal/engine/raftlog`, one run on a shared 32-core machine with a load of about 12. All replicas were in one process and on one disk, with an engine that does nothing.

| | 1 replica | 3 replicas |
|---|---|---|
| 300 B entries, pipelined | 678,000/s | 523,000/s |
| 1 MiB entries, pipelined | 613 MB/s | 462 MB/s (on each replica) |
| One entry at a time | 0.55 ms | 1.7 ms |
| Barriers, 512 callers | | 156,000/s |

## What went wrong

A 64 MiB entry never committed on three replicas under the race detector. While raft looks for the end of a follower's log, it sends the same append after each heartbeat,
and a fixed gap of 100 ms between repeats was too short for this size. The gap now grows with the size. With that, and run alone, the test passed once.
But a profile put 61% of the time in the detector's own range checks, and elections followed each stall. So that size runs on three replicas only without the detector.

The library copies each proposal inside the raft loop. Handing it empty entries and filling them afterwards would save the copy, but would blind its limit on bytes in flight to a slow follower.
The copy stays. A 64 MiB entry took 0.6 to 2 s to commit, so engines should keep entries to a few MiB.

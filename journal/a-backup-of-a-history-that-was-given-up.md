# A replica joined with a backup of a history that its group had given up

**Found by** the developers (models), who had written it down as a limit.

**How it showed.** All three replicas were put back to a backup and went on. One was then given a later backup. It joined, with an engine full of entries that the others never had.

**Cause.** The group counted through the same terms again, so raft took different entries for the same. And raft never checks what a replica has already applied.

**Fix.** When all three start together they go on from a term that counts the clock's seconds, so the new history's terms are later than any that were given up.
A replica that starts asks its peers for the last entry that it has applied. A peer with an entry of a later term must hold that, so one that lacks it proves another history, and the replica stops and says so.
If the peers have trimmed that entry, the replica gets a snapshot in place of all that it holds.

| Not chosen | Why |
|---|---|
| A random step in the term | The old history may then have the later term, and looks like a leader that was cut off |
| A new life at each start of all three | An ordinary old disk would be refused too |

**Test.** `TestLaterBackupOfAGroupThatWasPutBackIsRefused`, with a shorter and a longer log. A backup from before the two parted still joins.

**Not covered.** A restore under a clock that is behind the group's earlier start: `TestLaterBackupIsRefusedThoughTheClockWasAheadThen`, expected to fail. No clock can make a healthy replica stop.

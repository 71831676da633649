# A replica joined with a backup of a history that its group had given up

**Found by** the developers (models), who had written it down as a limit.

**How it showed.** All three replicas were put back to a backup and went on. One was then given a later backup. It joined, with an engine full of entries that the others never had.

**Cause.** The group counted through the same terms again, so raft took different entries for the same. And raft never checks what a replica has already applied.

**Fix.** When all three start together they go on from a term that counts the clock's seconds, so the new history's terms are later than any that were given up.
A replica that starts asks its peers for the last entry that it has applied. A peer with an entry of a later term must hold that, so one that lacks it proves another history, and the replica stops and says so.
If the peers have trimmed that entry, the replica gets a snapshot in place of all that it holds.

| Not chosen | Why |
|---|---|
| A random step in the term, always | The old history may then have the later term, and only peers that are running can tell it from a leader that was cut off |
| A new life at each start of all three | An ordinary old disk would be refused too |

**Test.** `TestLaterBackupOfAGroupThatWasPutBackIsRefused`, with a shorter and a longer log. A backup from before the two parted still joins.

**Under a clock that is behind.** The history that was given up then has the later terms, or the same, and the replica joined. Two rules close that:

- Of two peers that have caught up, one has every committed entry and one has the term of every leader. So the replica stops if both lack its last applied entry, or its log ends in a term past both of theirs.
- If the clock is more than a minute behind the term, a group that starts together takes a random step of up to 65,535 terms, so that two histories are unlikely to share a term.

`TestLaterBackupIsRefusedThoughTheClockWasAheadThen` has four cases, and each failed before. No clock can make a healthy replica stop.

**Not covered.** The same, when a peer starts at the same time as the replica with the later backup: `TestLaterBackupIsRefusedThoughItsPeersStartWithIt`, expected to fail.
A peer that starts may have an old disk, so its lower term proves nothing. If its engine had stored an entry of the new history, the peer stops instead. Otherwise the history that was given up wins.
Refusing a log that lacks an entry which both peers hold was considered, and not built: raft may rightly overwrite such an entry, if it is of an earlier term than the leader that spread it.

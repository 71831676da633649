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

**When a peer starts at the same time.** Such a peer may have an old disk, so its lower term proves nothing. The replica with the later backup joined and its history won, or the peers stopped in its place.
Refusing a log that lacks an entry which both peers hold was considered, and not built: raft may rightly overwrite such an entry, if it is of an earlier term than the leader that spread it.

The logs hold a proof that needs no clock. A leader takes proposals only once its first entry has committed, so two entries of one term show that this term committed, and every later leader has an entry of it.
Starting replicas now compare the terms that their logs have had. One that goes from an earlier term to a later one without such a term is of another history.

| A replica has parted from | It |
|---|---|
| A peer that has caught up, or two that agree | Stops |
| One peer that starts too | Waits, as the others do, and the log asks the operator to empty one folder. Either may have the only copy of the history to keep |

A trimmed log would have lost the proof, so a file `terms` beside the segments keeps the latest 1,024, and a snapshot carries them. A missing or damaged file only proves nothing.

`TestLaterBackupIsRefusedThoughItsPeersStartWithIt` has a whole log, a trimmed one, and one that came from a snapshot, and each failed before. `TestTwoHistoriesWithOneDiskEachWaitForTheOperator` has the tie.

**Cost.** One small synced file for each trim that passes an election. No existing file changes its format.

**When no term tells them apart.** The tester of that fix (a model) saw the replica join in 1 of 3 runs of the test as it was before the fix. There were two such cases, and a developer (a model) found a third.

| Since it was put back, the group has | Why the terms prove nothing | Lost |
|---|---|---|
| Logged no command | One entry does not show that its term committed | No write, but what was given up comes back |
| Used a term of the other history again | Both logs have that term. It takes a clock that is behind the term by less than the minute that brings a random step, or a restore within a second or so | Its writes since |
| Gone on within the term in which a backup of disks in use was taken | The later backup has no entry of a later term, but has voted in one that is past the group's | Its writes since |

Each has its own proof now, and none needs a clock:

- A leader with peers logs a second empty entry once its first has committed, and takes the lead only when that has committed too. So a majority's disks show that its term committed before anyone is served.
- A leader stamps its term with the random 64-bit name of its run. The stamp travels with the term's first entry, in an append or a snapshot, and is synced to a file `stamps` before that entry is.
  In one history a term has one leader, so two logs with different stamps for a term have parted. A replica compares them before it votes, appends or is counted.
- A peer with a committed term past that of the replica's last applied entry must hold that entry, whatever the replica has voted in since.

| Not chosen | Why |
|---|---|
| A random step in the term at each start of all three | It leaves about one chance in 65,536 for each term, and the clock no longer orders two histories |
| The stamp as the first entry's data | An earlier program's engine would take it for a command, and stop |
| A note on disk that a term has committed | A follower learns that only after the leader has begun to serve |

**Tests.** `TestLaterBackupIsRefusedThoughNoTermTellsItApart` has four cases, and it and `TestLaterBackupIsRefusedThoughOnlyItsVoteHasALaterTerm` failed before.
`TestLaterBackupIsRefusedThoughItsPeersStartWithIt` had been steered past the shared term, and no longer is. For ordinary use there is `TestDisksWithMissingOrDamagedStampsJoin`.
On the real programs, a row store's and a document store's groups were rolled to the program before this change and back, with a restart of all three after each step, and went on.

**Cost.** Each election takes one more commit, and one more small synced file on each replica. An earlier program ignores the file and the stamps in messages.

**A backup that v0.3.0 wrote** has no stamps, so it joined if its term had been used again. Replicas now also compare a hash of each term's first command, which any log has until it is trimmed.
`TestUnstampedBackupOfAHistoryThatWasGivenUpIsRefused` failed before. A start costs up to 64 small reads more on each replica.

**Such a backup that was trimmed past the parting** shares no entry with its peers. We had taken it to look like a current disk beside two old ones, which must win. It does not, if the old ones have stamps:
a log that begins in or after a stamped term has got a stamp with that term. So one with no stamp at all has parted from them.

Refusing every log without stamps that shares no entry with its peers was the first idea. It would also stop a replica that has only lost its file `stamps`, and one that lags at the upgrade from v0.3.0.
Both know of a term from before their peers' first stamp, so the rule spares them. A trimmed replica that has lost both `stamps` and `terms` must be emptied, and is rebuilt from its peers.

`TestUnstampedBackupThatWasTrimmedPastThePartingIsRefused` failed before, and follows the way on. `TestTrimmedDiskThatHasLostItsStampsJoins` has the healthy case. It costs no read.

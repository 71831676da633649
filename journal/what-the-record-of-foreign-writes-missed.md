# What the record of foreign writes let pass

## An overwritten write failed nothing

`verify` exited 0 over it, and a cutover went ahead. [A fix had been undone](foreign-writes-and-the-next-start.md), because the manual promised just that.
A clean exit over an acknowledged write that no side holds is a wrong answer, so the promise has gone. `verify` exits 3, and a cutover is refused until `dismiss`. A rollback is not: it may be an emergency.

The code is 3 and not 1, so that a script can still tell equal sides from drift. The cost is a `dismiss` after each `repair` of a logged write. The drill of `demo`, the simulation's operator and the tests that tamper all needed it.
Test: `TestForeignWriteThatWasOverwrittenFailsVerify`.

## A lost part of the log

The search passed over it with a line in a node's log. Now the gap is an entry of the record, and blocks `finish` until it is dismissed. It is not counted as a write and blocks no switch, since a failover that loses a slot would otherwise fail every `verify`.
A side that has lost its data gets no gap: that loss has a halt or a note of its own. Test: `TestLostLogOfAStandbyBlocksFinishUntilItIsDismissed`.

## Values of over 24 MiB

A foreign write was cut to 6 MiB, `repair` stopped at such a row, and `recopy` passed over it. The limit is that of one call to a control node. Both records now take such values as strings of 4 MiB, which fit however they are escaped.
Raising the limit would only have moved it. Test: `TestLargeForeignWriteIsKeptWhole`.

## A history that was given up

[Its last writes were listed](foreign-writes-of-a-history-given-up.md) as made on a side that was not live, which is false. An epoch beside the watch's position would show that the log is another history.
It would not show where the backup ends and the writes after the restore begin, and those are truly foreign. So they cannot be left out.
The side's fence shows the other history as well as an epoch would. A write that is read while the standby is off its fence is marked `unfenced`, and its line names both possibilities. It still needs `dismiss`.
Test: `TestStandbyFromAHistoryThatWasGivenUpHasNoForeignWrites`.

## What the stricter rule turned up

On a restored standby, Tidemark renames a collection that is in a copy's way, and later drops the placeholder. Both went on record as foreign truncations, which had only blocked `finish` and now blocked the cutover. The log leaves them out.

## A standby replica set that is initiated again

It got no gap. The watch read the new oplog and met no error, since only a live side has a bookmark to look for.
Now the first watch makes one stamped write, the *landmark*, and each later one looks for it in the oplog. If the server says that it has dropped that time, its own check of a stream's start can be trusted.
If it takes the time and lacks the write, the set was initiated again. A new landmark then says from when the oplog is whole, so that the leader's search meets the same loss as the watch and records the gap.
The search asks for one event at a time, so that the server need not read on to fill a reply. Test: `TestStandbyReplicaSetThatIsInitiatedAgainLeavesAGap`.

**Shards** got no landmark at first, since one that is removed takes its oplog along and would look like a loss, and one full oplog ends a search of them all. Now the landmark names one write on each shard, and each is asked apart for its own.
A cluster whose shards Tidemark may not list, or read apart, still has none. Test: `TestStandbyShardThatIsInitiatedAgainLeavesAGap`.

**A stream that the driver resumed by itself** was judged only at the next opening, when it was past the gap. That held for the way back too. Now a new cursor id brings the same check as an opening, at the cost of a few reads after each failover.
Test: `TestStreamThatTheDriverResumesDoesNotPassOverANewOplog`.

**Seen on the way.** `TestReplicaSetThatIsInitiatedAgainHaltsUntilARecopy` failed once on a loaded machine with `ReplicaSetNoPrimary, Servers: []`. The rig ran the set's only member as a standalone on its usual port, and a driver that sees that forgets the server for good.
The rig now uses another port for that step. Tidemark does not make a new client in that state, so its nodes have to be restarted.

**A gap that was none.** In the first run of the whole suite, two tests of restored control disks could not `finish`. The old record asked for a part of PostgreSQL's log that the later one had searched and let go, and that went on record as a gap, but only if the slot had moved by then. Under such a record `finish` now lists that part as not checked, as it does its other checks.

**A record that was wanted.** Tidemark's own renaming of a restored standby's collection was at first left off the record, as a false alarm. But that collection holds documents which a closed side acknowledged, and the record is the only thing that makes the operator look, so it was put back.

## A restored PostgreSQL

It got a gap only by chance: if it had no slot, and its log had already passed the watch's position. A restored server gives out its positions again. So the search found nothing to read, or began after the first writes.

| Option | Verdict |
|---|---|
| A gap when the log ends before the watch's position | Not enough. A copy of the volume has its slot, and once it has written 16 MiB more, the search reads on with no error. Kept for a restore of both sides, whose halt is about the target |
| Search from the restored slot's position | A base backup has no slot. A volume's slot is from before the backup's end, so the application's own last writes would be listed as foreign |
| A gap at every such halt | False for a source that was reopened by hand, whose log is whole |
| **A gap unless the warden has seen that it was reopened by hand** | Chosen. Its fence has gone, and no closed table is older than it was. That shows only until the source is closed again, so the halt keeps it |

Test: `TestRestoredSourceLeavesAGapOnRecord`. Both of its cases passed `recopy` with nothing on record before.

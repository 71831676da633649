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

## Still open

A standby MongoDB whose replica set is initiated again gets no gap. A run showed it: the watch reads the new oplog and meets no error, since only a live side has a bookmark to look for. The scrub still finds a write that stands.

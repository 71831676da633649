# A sequence moves past new numbers, into room

## Problem

A rollback moved each sequence past the greatest number that replay had written. Updating one imported row with the id 2147483647 was enough to leave an identity at its end, and every insert failed.

## Decision

Two rules, because neither is enough.

**Only a number that its row did not have counts.** The marking statement runs before the batch's writes, and looks the row up. Without this, an update of an old row at 1,000,000 would move a sequence from 50 to there.

**The sequence keeps its room.** The first rule does nothing for an application that inserts a sentinel at the end of the range, or deletes the old row and writes it again.
So marks are kept as runs, eight to each doubling of the distance from the sequence, which bounds them at about 500 a lane. The sequence goes past all of them unless
a gap between two is over 16 times the room left at the end. Then it goes to the start of that gap. One collision far away costs one insert, and a sequence at its end costs all of them.

The end is the column's if that comes first, as with an `int` filled from a `bigint` sequence. The new value also stays on the sequence's own grid: two servers that share a table by odd and even ids would otherwise collide after a rollback.

The greatest old number at the cutover would have been simpler to compare with, but it takes a scan of any column that has no index, inside the pause.

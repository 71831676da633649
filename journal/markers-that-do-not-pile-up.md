# Markers that do not pile up

**Found by** a tester who pushed the system with an outbox. While another table was copied, its 2,000 rows became 402,000 documents in 40 s.
A copy of 105 s then needed 315 s of cleaning, during which `status` spoke of indexes. On one shard 66,543 of 67,871 commits were in two phases.

**The cause.** A replayed delete leaves a marker, so that a load which read the row earlier cannot bring it back. Every gate was open from the copy's first row to its last.
The marked keys were listed in the unsharded `_tidemark`, and the leader removed them 1,000 at a time for each table, in transactions across all shards.

## What a marker is for

It stops only rows that were read before the delete. So it need not wait for its table, nor even for its range, but only for the chunks that were in flight. That is a matter of seconds.

| Way | Verdict |
|---|---|
| Close each table's gate after its tasks, and open it just before | Built, since no marker is cheaper than one that is removed. It is not enough alone: a task is a large share of the copy, so the largest tables stay open for hours |
| Tell replay which ranges are loaded | A range is in the source's order, which the target cannot follow for collated keys. A range that has yet to be read would still gather markers |
| Shut a long table's gate now and then, clean, and open it again | The loads would stop for the cleaning and for the source's open transactions. A refusal by a closed gate also counts as success |
| Let markers expire, as with a TTL index | A clock would decide whether a paused worker brings a row back |
| **Rounds** | Chosen for the tables that are open. The target itself refuses a load that is older than its markers |

## Turns

A copy wipes its tables and holds all its tasks. The leader opens the next tables when the queue has less than 4 MiB for each slot, fills it to 12, and waits for the source's writers as it used to at the start.
Every 10 s it closes the gates of the tables that have no task left. On MongoDB that step now removes their markers, and replay passes over a table from its wipe until its turn.
A table with `every_version` is replayed from its wipe, as before.

The indexes are still built at the end. Early builds would bring back the [third state of a table](the-sweep-trails-the-copy.md), and make replay dearer for the rest of the copy.

## Rounds

A gate has a round, and a marker holds the round in which it was written. Every 10 s, for the open tables that have markers:

1. The gate goes to round *n*, and from then on refuses loads from before *n* − 1. A barrier follows.
2. The markers from before *n* − 1 are removed. A key that has since got a row, or a later marker, is left alone.
3. The source settles. Its head is the low watermark of round *n*, which running tasks take up with their next chunk.

A load of round *n* was thus read after every delete whose marker is from an earlier round. That is the argument by which the deletes before a gate opens need no marker.
A worker that wakes with an older chunk is refused, and reads it again. Stubs have no round, and stay until the gate closes. Each is listed once, so they are bounded by the table's rows.

So that a slow copy is not refused for ever, a round lasts until its table has loaded a chunk, or for 10 minutes. A chunk ends early when its round does. Under `throttle --hold` the rounds go on.
The board's rounds may be behind the target's after a change of leader. The next look sees that, and repeats the stored round.
Our first build began another instead, so a round that kept failing would have left the tasks ever further behind, and refused.

## The lists

They lie in the collection of the notes, on the lane's shard, and commit with its cursor. The leader reads all tables' lists in one query, and removes their markers on all shards at once, with one filtered delete for each 1,000 keys.
The guards' collection would have needed no making, but every barrier updates all that it holds.

A gate that v0.7.0 opened keeps its lists at home until its first round, and its old markers go when it closes.

## Figures

These are single runs with 10,000 inserts and deletes a second, and two shards. Those of the fix shared 8 cores under a load of 30 to 60, so their counts mean more than their times.

| | Before | After |
|---|---|---|
| Documents of a copied outbox of 2,000 rows, after 40 s | 402,000 | 2,000 |
| From the last row to the copy's end | 39 s, on 8 quiet cores | 1.3 s |
| Markers in a table that is still loading, after 30, 50, 70 and 90 s | One for each delete, by the code | 202,000, 148,000, 234,000 and 309,000, of 900,000 deletes |
| From its last row to the end of that copy of 100 s | Not run | 5.6 s |

The goal was 5% of the copy. What is left at the end is two or three rounds' markers, however long the copy was.
A round is 10 s plus its cleaning, which is our guess at why the count rose as the machine got busier. A target that removes markers more slowly than they come would still gather them.

**Turns alone showed no gain in speed.** `realdb --shards 2 --members 3 --member-delay 10ms --standby --scale 1.4 --tables 150 --writes 10000 peak-large`, with three large tables, has no deletes.
In one pair of runs on 32 cores the copy took 40.5 s before and 42.2 s after, and both were verified 46.5 s after it began. We had expected a gain from passing over the small tables.
But their rows are about as many as the queue's lead, so they were probably opened almost at once. A larger copy, and the rounds' barriers under a peak, were not timed.

## What it costs, and what is left

- An opening and a round each cost replay one barrier, and a closing two.
- A writer that runs for hours on PostgreSQL now holds up the next opening, and not only the first. Meanwhile the open tables' markers stay too. `status` names the opening's wait.
- An opening needs every shard, so beside a dead one only the open tables can go on.
- The built-in document store has turns, but no rounds. Its markers are bare keys, which one range deletion drops, but they still grow for as long as their own table is open.

## Tests

`TestRowsDeletedFromACopiedTableLeaveNoDocumentsWhileAnotherIsCopied` and `TestMarkersGoWhileTheirTableIsCopied` run the real programs.
`TestPlacement` has `MarkersLastTwoRounds`, `MarkersOfAnEarlierReleaseGo` and `ReplayPassesOverATableBeforeItsTurn`. `TestATableIsDueOnlyWhenItsTurnIsNear` has the order.
`TestAChunkThatOutlastsItsMarkersIsReadAgain` has the worker's part.

`TestMarkersGoWhileTheirTableIsCopied` still passes if the gate refuses no old load, since a hold stops a worker before its scan and not after it. Only `MarkersLastTwoRounds` and the worker's test have a worker that wakes with deleted rows.

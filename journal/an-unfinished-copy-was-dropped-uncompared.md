# An unfinished copy was dropped without being compared

**Found by** the developers (models), who had it as a known issue.

**How it showed.** The source lost a row, with nothing in its log, after the first copy had loaded it. After `recopy`, `leave` or a rewrite of the table, the row was on neither side and was not kept.

**Cause.** A table that a copy covers was compared only as far as that copy was to compare it. That is right before the copy's wipe, when the target may still have truncated rows, or rows under another key.
But from the wipe on, all that the table has came from the source as it is now.

**Fix.** A copy records its wipe in the state, and its tables then count as any other. Three things would have made that comparison long, or have filled the room for kept rows in a healthy migration:

| Trouble | Now |
|---|---|
| A staged table's rows are out of date until their noted keys are read again | The comparison lands the table, and waits while the notes fall. After 15 s without that it goes on, and keeps the old rows too |
| A partial change to a row that is yet to be loaded leaves a stub, which equals no row | On MongoDB a stub is kept only if the source lacks one of its values |
| `leave` compares before it changes the plan, so it would have followed the workers to the table's end | The table's tasks rest meanwhile, and their slots go to other tables |

**Not chosen.** Halting the table before `leave` compares it, after which only keys can be compared, and a refusal would leave it halted. Going by whether the copy's tasks are queued, which a long transaction delays while replay writes.
That still serves for a copy that an earlier release began.

**Tests.** `TestRowsOfAnUnfinishedCopyAreComparedBeforeTheyGo`, `TestRecopyKeepsARowOfAnUnfinishedCopyThatTheSourceLost`, `TestASuspendedCopyLeavesItsSlotToAnotherTable`.

**Cost.** The leader reads what has been loaded, on both sides. `recopy TABLE --accept-loss TABLE` skips that.

**What is left.** A key that changed during a staged load counts as not yet copied, since its note cannot tell an update from a delete. If the source then loses that row, the re-read removes the older version too.

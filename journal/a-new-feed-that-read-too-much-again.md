# A new feed read too much of the log again

**Found by** `TestTableTurnsHotInAStorm`, whose seed 11 [missed the minute that the simulation allows for healing](a-quiet-table-that-turned-hot.md).

**How it showed.** A storm left 31 s of backlog. The hot table was widened 14 s later, replay then wrote nothing for 7 s, and the minute ended at a lag of 2.5 s. No answer was wrong.

## Cause

The first guess was that widening came too late. That was wrong: **the log was the limit, and not the lane.**

Every seed that failed has a log that gives one change a call. A call takes 1.4 ms on average, so replay reads about 720 changes a second, against 415 new ones.
One lane kept up with that, because its batches of 2.5 s fold the changes of 240 keys. So each second of backlog takes 1.4 s, and each second of reading that is lost adds 2.4 s.

A new feed reads from the least proven position, and the hot lane's proof was two batches behind its cursor.

- A read-back took some milliseconds, and counted only at the lane's next turn, after its next batch.
- The meeting that widens ended the feed before the followers were shown its batch.

## The fix

- **The lanes of a part prove all that they have written, and only then is the table widened.** The meeting ends as any other does, and a second barrier keeps the lanes at its goal. The proof comes before the batch that widens, so no follower judges a key that has moved.
- **A read-back that doubts nothing counts at once.** It is the conclusion that the next turn drew. This shortens the reading after any fault.

| Runs that missed the minute | Seed 11 | Seeds 1 to 100, once each | Seeds 1 to 4 |
|---|---|---|---|
| Before | 10 of 20 | 5 of 100: 11, 55, 65, 78, 98. In an earlier pass, 8 of 92 | 0 of 32 |
| The first change alone | 1 of 11 | Not run | 0 of 12 |
| Both | **0 of 50** | **1 of 100** in each of two passes: 98 | 0 of 32 |

With the first change, a traced run of seed 11 was under 1 s of lag after 51 s, where the log alone needs about 44 s. Its one failure had a late fault that ended a feed 5 s after the storm, which led to the second change.
The second was not run alone. Neither was timed on real servers. A widening now waits for at most two read-backs of each lane.

`TestFeedAfterAWideningReadsNoAppliedChangeAgain` fails without the first change, and `TestOnlyACleanReadBackCountsBeforeTheLanesNextTurn` without the second.

## What is left

**Seed 98 still misses the minute**, in 3 of 4 runs by itself. Its storm leaves 38 s of backlog, which the log alone needs about 52 s for, and it takes 65 s.
The feed reads on for 3 to 4 s while its lanes meet, and the next feed reads that stretch again. On the way back its lanes also wait for that, since [the spool](../internal/core/spool/doc.go) counts a new reading only once it has come as far as the last.
`TestWideningKeepsWhatWasReadAhead` shows this, and is expected to fail.

| Idea | Why it was not built |
|---|---|
| Keep the log open, and deal the queued changes to the new feed | It is the cure. But today no queue outlasts a key's move, and there was no time to test another rule |
| Widen nothing while the lag falls | The same stop comes later. It would pass only because the test's next step has a minute of its own |

A storm that leaves more than about 43 s of backlog on such a log cannot heal in a minute under any design. None of the seeds that we traced had that much.

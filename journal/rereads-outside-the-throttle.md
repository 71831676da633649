# The second reading of a staged table ignored the throttle, and hid its errors

**Found by** a tester of the limits (T3, and T4 from reading).

**How it showed.** Under `throttle --max-rate 1MB --hold 10m`, Tidemark read 650,000 rows from PostgreSQL in 20 s, while `status` gave a rate near nothing.
If the table was locked meanwhile, the workers only logged a warning, and `status` said that the copy waited for the index builds.

**The cause.** The [lanes read the noted keys](reading-notes-beside-the-lane.md), and all that a lane did counted as replay, which has no budget. The leader waited for the notes inside the closing of the gates, under that step's name and time limit.

**The fix.**

- Each read waits for the worker's budget and is charged to it, as a scan is. Its size follows the rate. The wait lies beside the lane, so replay goes on under a hold.
- A worker with notes left counts as busy, so it gets a share of the budget, and the brake hears of its reads.
- A feed reports its reads as work of their own. So a failure is named with its table after 30 s, and a lasting one halts, as for a task. The copy's limit is `throttle` or the new `rereads`.
- The leader lands the tables and waits for their notes before it closes the gates, with no time limit of its own.

| Option | Verdict |
|---|---|
| Make the re-reads tasks | Only the lane can merge a read with the changes that pass |
| Fail the feed on an error | One locked table would stop replay for all |
| **A budget and a report beside the lane** | Chosen |

**What it costs.** A copy under a low `max_rate` now ends later, by the bytes of its changed rows. A read of a single row is not cut, so the first reads of very large rows can pass the cap, and the next wait for it.
The reads count their waits for the source's commits as time on the source, which errs towards a lower budget. Neither was timed.

**Tests.** `TestRowsThatChangedInAStagedCopyAreReadAgainWithinMaxRate` was the known bug's, and now also locks the table. `TestNotedKeysAreReadWithinTheBudget` and `TestAReadOfNotedKeysThatFailsIsReportedUntilItSucceeds` run on a simulated clock.

**Open.** `TestCopyOfATableThatGrowsFasterEnds` passed once with this change, and failed once: its copy had not ended in a minute. It was at 99%, and read at its cap of 100 kB/s. We infer that it was reading again the rows that the test had inserted during the load, about three times as fast as the cap. That work is finite, but the progress does not show it. The test is unchanged.

**Also open.** The case that first showed the bug passed with this change. On f0676d39 it failed, in one run: the source gave 205,840 rows in 20 s of a hold, where it had given 650,000 before the change. We have not looked for the cause.

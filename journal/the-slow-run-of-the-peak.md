# The peak's slow run is the first count of p99, and it is not fixed

## How it showed

The timing of v0.7.0 against `16edd9c4` found it, with `realdb --shards 4 --scale 0.25 --writes 20000 --duration 8s peak` on one VM of 32 cores.
The release reached a cutover in 53 to 59 s five times. The later build took 116, 91, 133, 59 and 60 s. In its slow runs the copy waited for the throttle for 57% to 77% of its time, from about half of the rows on.
The release had had such a run about one time in three on other days.

## Cause

The peak's load goes straight to PostgreSQL, so the throttle watches its own probes, about 420 a second. A count of p99 takes 10,000 requests, or 24 s.
The first one ends 27 to 30 s into the copy, which here is half of the rows. It is always far over the limit of 1.1. What follows is chance:

- If any tick of those 24 s looked like a stall, the count is doubted and let pass. The work then ends at about the time of the second count. That is a fast run.
- If `start` saw fewer than two statements in its four samples, there is no p99 from before, and no count at all. Six starts saw 4, 4, 8, 3, 6 and 0.
- Otherwise the share is cut to as little as an eighth. Each later step, down or up, takes another 24 s. That is a slow run.

A patched build always took the p99 from before, and logged the controller's state. Its three runs were ended after about a minute:

| The probes' p99 before, ms | First count, over that | What followed |
|---|---|---|
| 1.90, on a noisy host | 1.68 | No cut |
| 0.60 | 2.12 | A cut from a share of 3.1 to 0.4. The next count was 1.84, which passed for help, so it went to the floor |
| 0.94 | 1.83 | No cut. Ready after 61 s |

Both sides of a count have 1 ms added. The doubt itself was not logged, but it is the only branch that fits: no tick was full, and no growth was excused.

Neither `core/throttle` nor the governor has changed since v0.7.0. Whether the later build makes a cut likelier is not known. Three in five against none in five comes by chance one time in twelve.
Tables that open one by one may cause fewer stalls than 900 that open at once, but that is a guess. Idle workers, the re-reads' pace and the tasks' weights were suspects, and the slow run's log needs none of them.

## The brake is partly right

At or near the floor, most counts were 1.2 to 1.7. At full speed they were 1.7 to 2.1. So replay alone is past the limit, and the copy seems to add to it.
The application's reads had a p99 of 1.2 to 1.6 ms before the start, 2.1 to 2.5 under replay alone, and 2.7 to 3.1 in a fast run's copy.
**A fast run is one in which the check of p99 did not act.** Its time is no figure for a copy that keeps to `max_slowdown`.

It is wrong in what it costs to learn whose harm it is. These are seconds for a copy in the simulation, over 12 seeds:

| Scene | Least, middle, most |
|---|---|
| No harm | 47, 47, 48 |
| Replay adds 50%, and the copy nothing | 79, **99**, 129 |
| The same, with one slow tick in the first count | 60, 65, 89 |
| Replay adds 50%, and the copy 25% at full speed | 74, 159, 192 |
| The same, with one slow tick | 68, 88, 138 |

`TestReplaysCostDoesNotHoldAHarmlessCopyThatProbesWatch` has the second scene, and is expected to fail.

## What was tried

| Option | Result |
|---|---|
| Counts of 2,000 probes, or 5 s | Worse in three real runs of three: the copy took 60 s in one, and had not ended by then in two. The first cut comes at 6 s. Counts at the floor ranged from 1.15 to 1.71 within one run, so noise set off cut after cut |
| Doubt every first count, or leave the check out under probes | Not built. The peak would be fast, and a doubled p99 would pass |
| Undo a chain of cuts back to its first share | Not built. In the slow run it would have undone a cut that may have helped |

Still to try: count p99 apart for the trials' dips and for the ticks around them, so that replay's part is known when the first count ends. The p99 from before also needs more than its one second of probes, which gave 0.6 to 1.9 ms under the same load.

# Short dips find the harm that noise hides

## Problem

[The share](a-share-steered-by-queues.md#in-the-earlier-brakes-scenes) did worse than the brake that it replaced in five simulated scenes. They had four causes.

| Cause | Change |
|---|---|
| A count of p99 was compared with p99 from before the start. With noise of 30% each of the two is off by about 13%, so harm of 25% cannot be seen | Trials: two ticks at the floor, against two on each side. Slow noise cancels. A Kalman filter averages the rest into a cost for each share |
| Four counts, or 20 s, went on halving a share that was eight times too large | The cut is in proportion to the excess. It comes with the first count, unless that met a stall or is within the jitter |
| A sounding took harm that was still fading for the base, and then undid the braking | It is repeated while the queues fall and are still above their former base. A cut also counts as helpful if the queues have fallen since |
| Growth of other origin was excused with a margin below the counts' own noise, so the experiment began again every few counts | The margin grows with that growth, up to the allowed growth |

Trials run only where the queues' jitter is over 1.2 times the allowed growth. While they find nothing they are up to 13 s apart, which costs 3% of the speed.
The earlier brake steered by trials alone, and rested the work for them. Here they only set a ceiling.

## Numbers

These are from 60 seeds on which nothing was tuned. Cells are the middle seed, and the one that nine in ten do better than.

| Growth of p99 | Before | After |
|---|---|---|
| Full speed adds 50%, with no noise | 8%, 10% | 8%, 10% |
| With noise of 10% | 10%, 17% | 10%, 18% |
| With noise of 30% | 19%, 33% | **11%, 14%** |
| A tenth of the requests are delayed | 24%, 26% | **8%, 9%** |
| Harm of elevenfold that fades over 2 s | 559%, 625% | **196%, 546%** |
| Replay adds 10% | 14%, 17% | 14%, 17% |
| A server that the work can overload, with noise of 20% | 13%, 158% | **8%, 37%** |
| The same with noise of 30% | 118%, 668% | **10%, 32%** |

| Speed that harmless work keeps | Before | After |
|---|---|---|
| Noise of 20% | 92%, 67% | 91%, 83% |
| Noise of 40% | 81%, 52% | 86%, 67% |
| Everything slows fivefold | 69%, 32% | **82%, 73%** |

When production doubles, the work yields within 2 s in all of 108 runs, as before. It fails to regain half of its share within 10 s in 3 of them, against 2.

**The tests' bounds are close to these figures,** and the constants were chosen with the tests in view. Other seeds would fail some of them.
Replay's scene passes on its own seeds, and gained nothing on others. Heavy harm that lingers still triples p99. A server that is eight times slower than at its best still keeps the work at the floor, whatever the cause.

## What failed

| Tried | Result |
|---|---|
| A trial's ceiling that follows the estimate freely | The estimate nears zero at a low share, the ceiling jumped from 2.4 to 22, and the server was overloaded. It now rises by a fifth at most |
| The full rate of rise above a share that had done harm | The queues show an overload three ticks late, by when the share has nearly doubled. It now rises by 4% a tick there. That was not timed alone, and one seed in some dozens still overloads |
| A trial's noise from the queues' jitter | That is clipped, so it was a third too low, and one harmless seed ran at 32% |
| Two counts over the limit before every cut | Mild harm that lingers went from 9% to 16% |
| A margin for every count, of the jitter beyond half of the allowed growth | With noise of 10%, 12% against 9% |
| Repeating a sounding after any small fall | A steady toll was not excused within 3 s |

## A red line is a hold that ends by itself

| Option | Verdict |
|---|---|
| Tidemark runs the operator's query | It would run with the one login that the fence exempts, and could not ask a monitoring system |
| A script calls `pause` | Replay stops too, so the log piles up, and a script that dies leaves it stopped |
| **A monitor renews `throttle --hold`** | Chosen. It is a cap of a byte a second with an end, so it takes the cap's own paths |

Steering by a standby's lag or by the target's queues was not built. On 32 machines under 20,000 writes a second no server was over 40% busy during the copy, and the standby's lag came from conflicts with the scans' snapshots, which a smaller share would not end.

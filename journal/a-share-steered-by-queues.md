# The throttle steers a share of the server's time by queues, and has a floor that ends the work

## Problem

[The brake](a-brake-that-needs-proof.md) compared p99 with and without work, in ticks whose p99 varies by 30% by itself. It stopped the work for its trials, and left replay's cost out of its limit.
On a busy PostgreSQL it held the copy of 900 tables for 33 of its 45 s. Its floor of 4 MiB/s needs most of a year for 48 TB, and nothing told the operator so.

## Design

| Question | Chosen | Not chosen |
|---|---|---|
| What is budgeted? | The time that reads take, as a share of each live server. The leader turns it into bytes at the last second's cost, so a slower server gets fewer | Bytes alone, whose cost differs tenfold between tables. A part of the cores: no database tells an ordinary user how many it has |
| What steers it? | The mean time of production's requests, or of probes, against that at the floor. By Little's law it is the queue's length | Running statements against the cores. Ten samples a second of a count near 2 are too rough, so that count only confirms that a server is full |
| Replica lag, and the target? | Nothing new. A chunk waits for replay to pass its watermark, a scan for its standby, and a load for its shard | A second loop on the same waits |
| p99? | A slow check against p99 from before the start, which halves a ceiling | See below |
| The end? | A floor: a week for the whole, or what `finish_within` needs | A default deadline. A table that is copied again next month would be past it, and run unbraked |
| What stops the work? | `pause`, a halt, the log's limit | A query of the operator's own. A script can call `pause` and `resume` |

## What failed in the simulation

The server has 16 cores that are 60% busy. A share of 3.2 adds 10% to p99, and one of 6.4 overloads it.

| Tried | Result |
|---|---|
| A fixed gain on the excess | With noise of 30% the share wandered into overload, and p99 grew by 474% |
| Taking the wait at the floor as the new normal, always | An overloaded server looked like "not the cause", and the work came back. So eight times the usual wait now means full |
| The check of p99 narrows the queues' leeway | Harm to one request in a hundred stayed at 27% to 55%, and a narrow leeway made recovery take over 10 s. It now sets a ceiling |
| Measuring jitter at all times | The work's own swings widened its leeway |
| A ceiling after any harm | Not run: one stall during a slow phase would have left a low ceiling for minutes. It takes two, and rises ever faster |
| No check of p99 | 17% with no noise, 212% with noise of 10%, and 28% where replay adds 10% |

As built, over nine seeds:

| Noise of a tick | Growth of p99: least, middle, most | Share that harmless work gets |
|---|---|---|
| None | 6%, 7%, 9% | 95% |
| 10% | 5%, 8%, 16% | |
| 20% | 1%, 9%, 47% | 95%, and at worst 51% |
| 40% | | 71%, and at worst 38% |

With noise of 30% a late version had 26% in the middle seed and 192% in the worst, since it sometimes ran into the overload. Where replay adds 10%, the whole is 14%.
When production doubles, the share is at or near the floor within 2 s in all 36 runs, and it regains at least half of its former size within 10 s of the halving. That was not timed on real servers.

### In the earlier brake's scenes

A second reader ran the earlier brake's tests on the share, with their bounds, over 12 seeds. There the server has cores to spare, and harm is in proportion to the work. The share misses five, which are known issues.

| Scene: middle seed, and worst | Bound | The earlier brake | The share |
|---|---|---|---|
| Full speed adds 50%, with no noise | 12%, 25% | 9%, 9% | 8%, 9% |
| The same with noise of 30% | 12%, 25% | 10%, 14% | **22%, 36%**, at twice the speed |
| A tenth of the requests are delayed | 15% | 8%, 10% | **24%, 26%** |
| Harm of elevenfold that fades over 2 s | 5 times, in one seed | 5.2, 6.9 | **6.2, 7.3** |
| Replay adds 10% | 15% | 19%, 21% | **15.1%, 18%** |
| Everything slows fivefold: the speed that is left | 75% | 90%, 89% | **69%, 38%** |

The nine seeds above also flatter it. With noise of 20% on the busy server, 60 seeds give 18% in the middle, and nine of them give over 100%, up to 846%.

- **Cutting the ceiling in proportion to p99's excess** took the delay of few requests to 17%, and made harm of other origin cost more. It was dropped.
- **A sounding takes harm that is still fading for the base.** Repeating it after any fall took that scene to 1.8 times, but made recovery slow and overload more common.

## Against the earlier brake

All runs are `tidemark bench slowdown --rounds 1` on a quiet VM of 32 cores, in turn, with default settings. Growth is of p99, reads / writes, in percent, against stretches with no migration.
The built-in source had 4 cores under 9,000 writes and 45,000 reads a second (`scripts/slowdown`, 1.5 M rows). PostgreSQL had 4 under 18,000 calls of pgbench (`BenchmarkLonePostgres`), and its accounts were widened to 300 B.
The controls were within 12 points on a lone PostgreSQL, 29 with a standby, and 68 on the built-in source.

| | The earlier brake, `da9b452c` | The share, `7def3756` |
|---|---|---|
| Built-in: to ready, s | 12.8, 11.8, 11.2 | 12.1, 16.2, 12.5 |
| Its growth | 72 / 75; 21 / 29; -10 / -15 | 22 / 30; 53 / 37; 58 / 53 |
| A lone PostgreSQL: MB/s in the first 15 s | 4, 6, 4 | 10, 7, 11 |
| Its growth | 282 / 236; 184 / 170; 234 / 189 | 324 / 253; 1,517 / 762; 333 / 267 |
| Its growth with the start and replay alone | 45 / 67; 64 / 100; 32 / 65 | 55 / 97; 75 / 108; 97 / 109 |
| With a standby: to ready, s | | 13.9, 14.1, 13.7 |
| The same with the throttle off | | 12.3, and twice not within 14 |
| Their growth | | 259 / 194; 302 / 178; 816 / 515. Off: 267 / 195; 343 / 194; 458 / 327 |

The host withheld 80 s of the cores' time in the share's second run, and 53 s in its third, against at most 9 s in the brake's. The share's runs were also 1.7 times as long.

**The share was kept for its speed on PostgreSQL and for its end, and not for its p99.** It copies a lone PostgreSQL about twice as fast, at a p99 that was about a fifth higher in two runs and far higher in one.
On the built-in source the two cannot be told apart, and the share had the slowest run. In one run of 900 tables under 80,000 writes a second, the throttle no longer set the pace.

**The first version lost.** It let the queues grow by the limit and half of their jitter. On the built-in source it read 46, 20 and 45 MB/s against the brake's 75, 67 and 80, and p99 still grew by 31% to 119%.
The mean wait there moved between 7 and 13 ms whatever the share was. So the queues are now a coarse guard, at twice the jitter for two ticks in a row, and the fine work is left to p99.

## The goals that are missed, and what limits them

| Goal | Measured | Limit |
|---|---|---|
| With a standby: 1.1 times as long, and 10% | The time is as with no throttle, since none applies. p99 tripled or worse | No bulk read reaches the primary there, so no share could help. A lone one at 4 MB/s tripled too |
| A lone PostgreSQL: 28 MB/s, and 10% beyond replay's | 7 to 11 MB/s, and over 200% beyond | After about 7 s the work used a quarter of its share. With a standby and no brake it made 18 to 21 MB/s. Replay alone adds 32% to 109% |
| Built-in: twice as long, and 10% | Four times the 3.0 to 3.8 s of no throttle, which multiplies p99 by 5 to 16 | The readers get only idle time, about 80 MB/s, under either design. At 20 MB/s p99 still grew by 45% |
| Everything on one machine | Not timed | While production has room no brake applies, as before |

**These runs did not find what triples PostgreSQL's p99,** and its cores were not its own, as [later runs](what-slows-the-primary.md) found. It comes with any copy, wherever that reads, and the probes' mean does not show it: that stayed at about 0.3 ms. The target's members share the VM's host, which may be the cause.
Two of Tidemark's own statements are suspects too, since a request can wait behind them. In 19 s the count of free connections ran 400 to 1,100 times, for 1 ms each, and the catalog's version 105 times, for 3.6 ms.
Under the earlier brake they took more of the server's time than the scans did. Neither was changed.

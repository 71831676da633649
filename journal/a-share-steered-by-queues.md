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

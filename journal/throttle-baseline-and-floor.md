# The throttle: count slow requests, against a baseline that the work cannot raise

## What to steer by

The p99 of a 200 ms tick is noise, and percentiles cannot be averaged. But p99 is
within a limit exactly when at most 1% of requests exceed it. So the controller
counts requests over 1.07 times the baseline's p99, and multiplies the budget by a
concave function of that count: by 1.1 with none, by 0.5 with 50 times too many.
It is a state machine, tested against a simulated database with delays.

The budget is in bytes. A share of the workers' time would need no estimate of the
full rate, but its floor would grow with the number of workers, and it could not
be compared with the cap. There is one budget, since the gateways' latencies do
not say which node was slow.

A baseline from before `start` goes stale, and lacks replay's cost, which no
throttling wins back. So the work stops for a second now and then.

## Two versions that passed the simulation and failed on real processes

These runs had a 32-core VM to themselves, with all processes on one disk.

**The floor was measured before there was any work.** With 5 M rows in 900 tables
under 10,000 writes and 50,000 reads a second, the migration was ready in 9.6,
9.7 and 15.3 s without the throttle, with write p99 going from 8 to 11 ms up to 55
to 99 ms. With it, none of three runs finished in 100 s. In two, setting up the
tables had brought a limit before the copy began, so "5% of the full rate" was 5%
of nothing. Now the first 0.7 s of real work has no limit.

**The baseline followed the work up.** In `BenchmarkThrottle` the throttle then
let 170 MB/s through, with write p99 at 24.3 ms against 12.2 ms under replay
alone. With the source held to 4 cores it lifted the limit altogether. The likely
cause: queues and compactions outlast a lull, which raises the baseline, which
allows more work. A simulated database whose harm lingers for 2 s did the same:

| Baseline | p99 growth in the simulation, 8 seeds |
|---|---|
| Every lull | 1.84 to 1.93 times |
| Every lull within 1.25 times the baseline | 1.35 to 1.60: it still crept up |
| The lower of every lull, and of lulls after 3 s near the floor | 1.07 to 1.08 |

The last was kept. Its price: latency that the work did not cause sends the
budget to the floor for some seconds before it is learned.

On real processes the last version held write p99 at 8.3 ms against 7.6 ms under
replay alone, with the source on 6 cores of its own, and at 7.6 against 5.6 ms on
shared cores. Unthrottled it was 37.4 and 31.5 ms. These are single runs; the
manual has the whole table. They miss the goal in three ways:

- Replay alone added 13% to 20%, more than the whole allowance.
- On shared cores, even the floor was too much.
- With a fifth of the traffic the copy ran no faster, though it does in the
  simulation. There, harm grows with traffic. Here it may come from the one disk,
  on which a load delays a commit however few commits there are. That is a guess.

A second with no request does not lift the limit at once, since a stalled
database completes no request either.

## The cap counts bytes alone

Charging 16 KiB for a scan and 128 B for a key keeps tiny tables and key sweeps
from slipping past the budget. Applied to the cap too, it stalled 21 of 159
simulated migrations whose caps were tiny. An operator who says bytes means bytes.

# The throttle: count slow requests, against a baseline that the work cannot raise

This controller has been replaced: see [throttle-interleaved-lulls.md](throttle-interleaved-lulls.md).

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
shared cores. Unthrottled it was 37.4 and 31.5 ms. These are single runs.
They miss the goal in three ways:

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

## No burst at the start

The 0.7 s without a limit took read p99 over the copy's first 4 s from 5.4 to
50.7 ms. Under traffic there is now always a limit: at most twice the recent top
rate, climbing by 30% a step until production suffers. In three runs the first 4 s
then had a read p99 of 10.4 to 12.4 ms, against 9.1 to 14.2 ms under replay alone.
The full rate is no longer known, so the floor cannot be 5% of it. It is 4 MiB/s a
worker, since 5% of four workers' 325 MB/s had been about that.

## A fairer benchmark, and what it still misses

The source got its own disk as well as its own cores, and the sweep got a stage.
Copy and sweep share one queue of tasks, so they are measured in turn. The aim was
traffic that half fills the source. A first try with 20,000 writes a second, on a
busy machine, took 5.1 of its 6 cores and had a write p99 of 332 ms with no migration.
So the rate was halved, once, and that still takes 4.7 cores.

| Read / write p99 in ms, and the work's MB/s | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| No migration, 12 s | 10.4 / 16.0 | 9.9 / 16.6 | 21.3 / 29.4 |
| Replay alone, 12 s | 9.1 / 19.2 | 9.6 / 19.7 | 14.2 / 20.7 |
| The copy's first 4 s | 11.7 / 20.2, 12 | 10.4 / 15.7, 14 | 12.4 / 18.2, 15 |
| **Copy**, 20 s | 11.1 / 20.7, 24 | 10.1 / 18.2, 32 | 8.3 / 18.7, 16 |
| Copy at a fifth of the traffic, 8 s | 4.7 / 7.7, 25 | 5.2 / 7.6, 12 | 4.5 / 7.5, 11 |
| Replay alone at a fifth, 5 s | 3.6 / 5.7 | 3.1 / 4.5 | 2.7 / 3.9 |
| Copy, not throttled, 3 s | 126 / 73, 164 | 130 / 71, 219 | 71 / 55, 219 |
| Sweep, not throttled, 2 s | 120 / 81, 627 | 83 / 59, 710 | 122 / 79, 649 |
| Replay alone again, 8 s | 9.3 / 16.6 | 8.6 / 15.5 | 8.6 / 14.2 |
| **Sweep**, 16 s | 11.7 / 22.3, 55 | 7.9 / 12.7, 12 | 15.0 / 19.2, 177 |
| Sweep's MB/s, 7 to 9 s after traffic stops | 336 | 415 | It had ended |

A trial before these runs had 7.7 / 11.7 ms with no
migration, 33.3 / 42.5 under replay alone, 8.1 / 13.2 in the copy and 9.9 / 15.0 in the sweep.

- Two stages with no bulk work differ by up to four times, so stages of 8 to 20 s
  on a shared host cannot settle 10%. Many short turns, on and off, might.
- One sweep ran at 177 MB/s and 75% over its baseline. Stalls in its lulls may have
  raised the controller's baseline. That is a guess.
- The one disk was not why a fifth of the traffic gave no speed: it gave none here
  either. The source still uses 4.1 cores then, and its p99 falls to a third, and the
  allowance with it. Even the floor is too much. The simulation's baseline does not
  fall with traffic, which is why it speeds up.
- Judging quiet hours by the peak's baseline should speed them up. It would also
  let their p99 triple under a setting that says 10%, so it was not done.

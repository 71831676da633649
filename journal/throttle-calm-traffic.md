# The throttle: why a fifth of the traffic gave no speed

This controller has been replaced: see [a-brake-that-needs-proof.md](a-brake-that-needs-proof.md).

All runs had a 32-core VM to themselves unless they say otherwise. The built-in source had 4 cores, under 10,000 writes
and 50,000 reads a second. "Tick" is the geometric mean of the p99 of each 200 ms. Cells are reads / writes.

## Measuring 10%

With no migration on either side, 72 s of requests against another 72 s differed by -10% / -14% in p99, with a standard
error of 8 / 12 points: a few stalls make up the slowest 1%. The tick differed by -1% / 0%. So the benchmarks print both,
with a control and a standard error from resampling blocks of 2 s. The tick is the kinder measure, since it hardly sees a rare stall.

Before this change, copy, sweep and scrub together gave ticks of +8 / +12, +6 / +12 and +6 / +9%, at 23 to 26 MB/s.
The p99 of all requests moved by +1 / -4, -20 / -18 and +4 / -2%.

## The problem

At the peak and then at a fifth, the work ran at 29 and 20, 15 and 19, and 13 and 23 MB/s.

- **First guess: false alarms of lasting harm.** A trace of the controller showed them in 2 of 109 samples.
- **Second guess: a fixed cost for each tick of work**, as the last entry supposed. In traces on a shared machine a tick's read p99
  rose by 8% at 20 to 40 MB/s, 16% at 40 to 60, 31% at 60 to 80 and 38% at 80 to 100. That is a line through zero.
- **The cause:** the row store batches. At a fifth of the traffic its cores are still 73% busy, against 82%, and p99 falls by
  nearly half. A byte then costs the same share of p99 as at the peak, about 0.3% for each MB/s. The controller was right.

## Less harm for each byte

Turns of 1 s at a steady 90 MB/s, 12 of each. The row for the product as it is was cut from the output, so the variants can
be compared only with each other. At the peak some fell short of the rate.

| Variant | Tick at the peak | At a fifth |
|---|---|---|
| No yields | +44 / +37% | +26 / +25% |
| No `sched_yield` | +32 / +27% | +21 / +25% |
| Pieces of 128 KiB | +31 / +32% at 69 MB/s | +25 / +32% |
| Slices a quarter as long | +11 / +10% at 30 MB/s | +12 / +17% at 73 MB/s |
| Scanned, and never loaded | +16 / +9% at 70 MB/s | +9 / +14% |
| As it is, at 25 MB/s | -2 / -4% | +9 / +6% |

None was a clear gain, and nothing was changed.

## Options

| Option | Result |
|---|---|
| Judge quiet hours by the peak's p99 | Not done. Their p99 could nearly double under a setting that says 10% |
| Add half a standard error to p90's harm, against early overshoot | In the simulation 2 of 8 noisy sources fell under the least speed that the test allows. With a quarter, one did. Dropped |
| Aim at 35% of the setting in place of 50% | Not run. It would put the peak at the floor |
| **Give the work replay's part of the allowance as traffic falls** | 10 and 19, 20 and 31, and 10 and 34 MB/s |

The aim now goes from 50% of the setting at the busiest traffic to 80% at none. That accounts for about 1.5 times, and the rest of
the gain may be chance. It assumes that replay's cost falls with the traffic, which these runs are too noisy to confirm.
At a fifth the tick grew by +3 / +7, +6 / +12 and -13 / -16%, so there is little margin.

The controller also learned from work that ran with the throttle off. That harm is clipped, and its high rate outweighed
all that followed: in the simulation p99 then grew by 20%. It no longer does. The benchmark of all three kinds of work begins that
way, so its rate fell from 25 to 19 MB/s, and its tick from +7 / +12% to +4 / +5%. The control was at -3 / -7% in those later runs, so that gain is not shown.

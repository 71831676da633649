# Spacing a lane's batches by their tables

## The problem

A database pays for each table of a batch as much as for several rows ([the measurements](replay-over-many-tables.md)). A lane sent a batch as soon as it could, so over 900 tables it paid that for nearly every change.

## The design

A lane counts the tables of its batches. With 6, 12 or 24 it sends one every 100, 200 or 400 ms. A batch that is full, or that reaches a fence, goes at once as before. Built-in stores are left alone.

The gaps double and lie on the clock's ticks, so a part's lanes go together. A gap runs from the start of a batch, and so delays only batches that take less than it does. Gap and batch then add at most 0.8 s to the lag.
The way back stops at 200 ms, since its lag was 0.5 s already.

| Who waits | How the lane hears | Gap |
|---|---|---|
| A switch that is under way | The leader's orders | None |
| A switch's checks, or a repair | The leader's orders | 100 ms |
| A job's load or second look | Its worker reports it, and the leader tells all workers for 2 s | 100 ms, or the copy's 200 |
| A re-read | The question itself, for its lane and 1 s | 100 ms, or the copy's 200 |
| The repeated sweep's second look, or one wait of the leader's | It does not | Unchanged |

No rule of safety rests on any of this.

## What failed

At first the count halved with each smaller batch. The unit tests wrote evenly, and passed. On real servers the changes came in bursts, and the empty batches between them ended the spacing within half a second.
Now the count halves at most once a second, and a spaced lane's empty batches keep its gap.

These are single runs of `realdb --shards 2 --rounds 1 --tables 200 --scale 0.005 --writes 3000 --duration 8s peak` on six shared cores of a busy machine, with a line logged for each batch. Both went through a cutover and a rollback.

| | Halved with each batch | Once a second |
|---|---|---|
| Batches with changes a second, of 16 lanes | 68 to 78 | 40 to 42 |
| Lag p99 before the cutover; before the rollback | 0.45 s; 0.83 s | 0.50 s; 0.55 s |
| The two pauses | 0.51 s; 0.82 s | 0.21 s; 0.43 s |
| MongoDB's CPU for a write before the cutover | 570 µs | 588 µs |
| Lag p99 in the copy's first 8 s | 3.9 s | 5.0 s |

**No saving of CPU is shown**, and the build without spacing was not run. At this rate a batch still had only 1.6 writes for each table. Any gain should come at higher rates, and with fewer tables in a lane.

Its gain at size is in [the timings](four-changes-to-replay-over-many-tables.md).

## What is left

- The thresholds are guesses.
- Loads waited throughout the copy, so it kept its 200 ms. Spacing can help a copy only once loads no longer wait for lanes.

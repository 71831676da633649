# A shard grants credit for its loads

## Problem

Three limits guessed at one thing, which is how much a shard can take. The leader ran at most 16 tasks for each shard. The shard turned loads away once 128 MiB were waiting,
but only [after it had received them](many-workers-on-one-shard.md). The worker then backed off for up to 2 s. A worker's window also changed its rules at eight shards, which no small test crossed.

## Options

| Option | Verdict |
|---|---|
| gRPC's flow control | Its window is set for the whole server, and lets 2 MiB of each call in before the handler runs |
| One stream that asks, and then carries the load | It saves a call, but a shard of the last release would take no load |
| **A call that holds credit while the ordinary write runs** | Chosen. If it fails the write is sent anyway, so versions may be mixed |

A shard grants 16 MiB at a time, in the order of asking, and none while its flushes or compactions are behind. Credit lapses after 2 s, so a frozen worker keeps none.
Replay asks for none. A worker's own limit is now 3 MiB of loads for each of its cores, at any number of shards.

## Numbers

This is `bench migrate --rows 20000000` with the throttle off, 8 workers and 4 shards on one 32-core VM. The two took turns, and the host was busy during the first pair.

| | Copy, s | To a verified cutover, s | Lag p99 in the copy, ms |
|---|---|---|---|
| Before (`5c8f213`) | 15.7, 11.1, 10.6 | 20.1, 14.7, 14.1 | 283, 145, 158 |
| Credit (`b7974ab`) | 10.7, 10.3, 8.1 | 14.8, 13.9, 11.7 | 266, 166, 110 |

So the further call costs nothing that shows. It has not been timed on many machines. There the cap on tasks also halved a sweep's worst lag, from about 1.2 s, with 15 workers on one shard, and that gain is probably gone.

## Limits that remain

- **Scans** need no credit. Their requests are small, so they wait in the node that serves them, behind its gets and its log.
- **The leader's cap on the scans of one storage node** stays, and so do [the workers that are kept for replay](a-workers-window.md), from 16 workers on. Both were found on 100 machines or more, and could not be tried again there.
- **MongoDB** can grant nothing, so only the worker's window bounds its loads.

## On 129 machines

Credit, and workers that read the files, had been timed only on one machine. [Four runs](figures-on-many-machines.md#with-default-settings-and-three-replicas) with 17 shards of three replicas on one core each
showed no cliff past 16 shards or 16 workers, and no gain in the copy either: 48 and 37 s, against 39 s for v0.2.0 with its throttle. The busiest shards' cores were full, so the target was probably the limit for both.
Only the sweep was faster, at 16 and 17 s against 29. Writes waited 2 to 5 times as long at a switch as with v0.2.0, whose traffic has no transfers. We did not separate the transfers' part in that from the code's.

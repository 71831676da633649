# A sweep that trailed the copy was built and taken out

A copy ends for all its tables together, and their sweep follows the index builds. The other way, described below, is in commit 19f48e5a.
It was taken out because its gain was never shown by itself, and it is at most the shorter of the builds and the sweep.
Against that stood a third state of a table, between copying and settled, which every rule about a change of schema during a copy had to allow for.
A narrower form, with no third state, now serves [many small tables](the-way-to-a-cutover-over-900-tables.md).
The halt over a new unique index, which it had ended in passing, has its own fix: converted rows are mended before a copy's indexes judge them.

## Where the time went

The copy, the index builds and the sweep ran in turn, for all tables together. To see the rest, the leader's goroutines were sampled every 12 ms through a migration of 100 rows,
from PostgreSQL to two MongoDB shards, on three busy cores. Two runs:

| Step | Seconds | What it does |
|---|---|---|
| The check in `start` | 0.28, 0.36 | Reads the catalog over three new sets of connections |
| Preparing the sides | 0.43, 0.63 | Half of it is MongoDB sharding two collections |
| Setting up replay | 0.33, 0.24 | Opens a change stream, and writes the cursors |
| Until the copy's tasks are queued | 0.36, 0.40 | Two thirds are the lanes starting under a new generation |
| The copy's one task | 0.24, 0.18 | A heartbeat and a watermark |
| Closing the gates | 0.10, 0.13 | Two barriers |
| Until the sweep's tasks are queued | 0.19, 0.32 | The lanes start again, now reading back |
| The sweep, the audit and the verdicts | 0.06, 0.12 | |
| The rest of the first rehearsal, and the next `status` | 0.14, 0.25 | |

The guess was that ticks and polls hid seconds. They do not: no wait is over 100 ms, and the 2 s are some hundred round trips that do not grow with the rows. They were left alone.
What grows is the builds, at one thread a shard, and the sweep, at about 12 µs a narrow row over all processes. Each left most cores idle while the other waited.

## What was built

A copy ends table by table. A table's gate closes and its markers go. The event `TablesLoaded` then queues its sweep under a new generation, so that the lanes read back its changes from there on,
and its indexes are built meanwhile. The copy's job lasts until they exist, so the phase, `ready` and the copy's measured time mean what they did.

- The markers go before the sweep begins. Otherwise their removal would be a write that nothing reads back.
- The sweep cuts its own ranges, and audits the key's index against the heap, as before.
- Each batch of tables costs replay a new start. So a batch has an eighth of the bytes and 256 MiB at least, but for the last.
- A rename or a drop during the copy empties the list of loaded tables, and all are swept after the edits, as before.
- A sweep that converts values can now run before the builds, and they wait for it. That ended a known halt over a new unique index, which a test noticed first: the two had come to race.

**Its gain by itself has not been measured.** It is at most the shorter of the builds and the sweep. In one run of three tables under writes, on a loaded machine, the first batch's rows were all swept 5 s before the last table was loaded.

One mistake: the flag that stops a move short of the indexes went into `side.Gate`, and the document store decoded its stored tallies straight into that type. It could then read none of them, which only its own tests and those that restart or scrub it showed.
It now has a layout of its own for them.

## What was not built

| Way | Why not |
|---|---|
| End the copy's job at the closing, and build in the sweep's | Edits could then run beside a build on the fields that they have yet to make, and the copy would look faster than it is |
| Rehearse during the builds | On a sharded cluster that is a `collMod`, which calls a build off |
| Trail within a table | See below |

The board could release the parts of a sweep's own range that no copy task still has, which would still catch a skipped range. But a range that is proven while its gate is open can yet be written
by a late load and by the removal of markers, and neither is read back. The proof would then trust the discard rule, which is one of the things that it is there to check. The lanes would also have to read back
every change during the copy, when they are slowest. It would pay where one table is far larger than the source's memory and its keys are random, since the sweep would find its pages cached. That was not measured.

## A second try, measured and taken out too

Staged loads leave the source idle, and lanes now take up a sweep without starting again. So we expected the overlap to save most of the sweep, which was a third of the time to ready. Commit 8fb445ee has this build.

It has no third state. Loaded tables leave the copy in groups of an eighth of the bytes, as small tables do, and get their indexes and their sweep beside the other loads.
Their sweeps get three slots in eight, since one queue would have put them behind every task of the copy. The copy is cut four times as finely, so that its tables end one after another.

`realdb --shards 4 --tables 20 --scale 0.2 --writes 20000 peak-large` has 2.9 M rows, and no secondary index. The builds took turns on 32 cores, and every value was equal.

| Seconds | In turn | Trailing |
|---|---|---|
| To the end of the copy | 22.0, 18.0, 22.3 | 26.8, 28.1, 23.7 |
| From there until ready | 8.2, 8.0, 8.2 | 2.9, 2.5, 3.2 |
| **In all** | **30.2, 26.0, 30.6** | **29.7, 30.6, 26.9** |
| That the cores waited for the host's | 1, 2, 17 | 6, 51, 6 |

The sweep did move into the copy, and the copy grew by as much. The target is the copy's limit, and the sweep reads the target too.
On eight shards under 80,000 writes a second, it read 170 MB/s while replay was 15 s behind and the copy waited for replay. That run lost a primary and a worker, so its time cannot be compared.

It may yet pay where index builds are long, or the source is beyond its memory. Neither was measured. It would first have to yield to replay's lag.

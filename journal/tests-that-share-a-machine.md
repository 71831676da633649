# Tests that switch get a quiet machine, and their flakes are hunted on a loud one

## Problem

The suite passed here in 13 minutes, and failed five tests on a CI machine with as many cores. The packages that only compute showed why the two differ:
they took 2.4 to 3.5 times as long there. A switch is given up after 2.5 s, and most end-to-end tests allow it one try.

## What failed

| Test | Cause | Change |
|---|---|---|
| Dropping a slot while its reader is stalled | The product. The drop and the reader each end whoever holds the slot, and the reader ended the drop's session | Both try again when that happens |
| pgbench, not ready in 3 minutes | The test. The brake held a busy PostgreSQL near its floor, at which the 112 MB of the copy and the sweep need about 150 s | A quarter of the rows |
| Three end-to-end tests | Not known, since their output was cut off. The one whose logs were kept ran about when the simulation did | See below |

## Guesses about the three

- **Too little CPU.** They passed every time on 4 cores of a loaded machine, and once on 2 cores beside 12 spinning processes. Linux shares the cores between sessions first, and each server
  and node has its own, so the spinners took less than they seemed to.
- **A stalled disk.** A probe that synced a file ten times a second, through over an hour of the suite and of drills, never waited over 0.41 s. That was not CI's disk.
- **Too little patience before a switch.** We thought of waiting 30 s in place of 5 while replay advances. Under traffic it always advances, so every refusal would have taken 30 s. It was not built.

So the cause is not shown, and the load was cut in every way that costs little:

| | Before | Now |
|---|---|---|
| The simulation, which takes every core | Beside three suites of clusters | Alone |
| Packages at once, on 32 cores | 4 | 3, the longest first |
| Clusters at once in a suite | 8 in one, and up to 32 in the others | 6 |
| Journal that a small `mongod` lays out | 200 MB | 8 MB |

That takes about 15 minutes on this machine, where it took 11 to 13.

## The loud machine

The suite then ran again and again while other work kept the load average between 100 and 200. That found more than a quiet machine had in many runs:

- A standby that died while its slot was being made was left alone for a minute, as if it had refused. The rest now starts at 1 s, and doubles.
- The example ended on a `NoSuchTransaction` that had no label.
- The built-in document store could give a head that lay before an acknowledged transfer.
- Five rollbacks in a row were given up on a sharded MongoDB. Its freeze has since become [cheaper](mongodb-one-step-needs-the-config-servers.md).
- Long tests of the MongoDB connector ended in "context canceled". We first blamed the cut-off of silent routers, whose error reads the same, until all four were seen to last just over 50 s.
  That was the fixture's own limit, set so that no test could pass by waiting for MongoDB to end a transaction after 60 s. The fixture now allows 4 minutes, and sets MongoDB's limit to 8.

One more came on a quiet machine. The upgrade tests waited for one gateway of the earlier program to serve, and then wrote through two. They now wait for each.

# One budget of cores admits the tests' rigs

## Problem

CI refused three of five hand-ins. One run on a slower processor took 34 minutes, drove the load average past 200 on 32 cores, and had a rollback given up.
`scripts/test` had four phases with a `-p` or `-parallel` for each, [tuned](tests-that-share-a-machine.md) [twice](the-suite-starved-itself.md) by hand. Those count tests, and a test may be one PostgreSQL or fifteen servers under load.
The connectors' packages had no limit at all but one test for each core. And a failure kept twelve lines of each node's log, and nothing of the databases'.

## What a rig costs

Measured on 5 cores, as busy time of those cores over the tests' own time:

| Rig | Cores kept busy | Weight |
|---|---|---|
| Ten ordinary migrations to a replica set of one | 1.15 | 1.5 |
| Two shards of three, with moving chunks and a failover | 4.0 | 3.5 |
| The short drill on the real pair | All that it could get, about 4 | 6 |

The other weights follow the count of processes, and are guesses until a full run's summary has been read.

## Options

| Option | Outcome |
|---|---|
| Tune the phases again | Not tried. Each phase also ends with a tail in which most cores idle |
| Each rig takes its own cores | A test holds MongoDB's while it waits for PostgreSQL's, and all can wait for ever |
| Later rigs take theirs without waiting | At the start every test gets in on its first and lightest rig, about 2.5 times too many |
| **A test is admitted once, for the sum** | Chosen. Later calls and subtests never wait. A heavy test has to say so |
| A blocking `flock` as the turnstile | The kernel promises no order, and the process that lets go is the likeliest to lock again |
| **A line of ticket files, and only its head takes shares** | Chosen. A ticket is locked by its owner, so a dead process's is seen and removed. Each process has one ticket, so packages take turns |

A core is four locked files, named by its number. So a run that is pinned to some cores competes only for those.

**A deadlock that we saw coming.** A test that waits holds one of `go test`'s `-parallel` places. If the waiters hold all, the parallel subtests of the test that has the cores never start.
`budget.Run` lifts that limit and applies it to admitted tests. `TestSecondRigsAndSubtestsNeverWait` has that shape.

**Deadlines.** A rig's own begin after its admission. `go test -timeout` cannot, since the `go` command kills the process by its own clock, so the suite scales it by the cores.

## The race detector

It had never run in CI. Its first run over 72 packages found one race in the product, five times. A lane that was stopped left its meeting and cleared its batch, while the last lane was still reading that batch for the joint commit.
A torn slice there could crash a worker. A lane now either calls the commit off before it begins, or stays until it ends. `TestValuesChangeHandsUnderLateCallsAndNewOwners` reported 14 races in 10 runs before, and none in 150 after.

Two things were not ours:

- **The detector crashed**, once within 60 runs of that test, on an inner check. Go 1.26 runs all timers of a `synctest` bubble in one context of the detector, from any thread (golang/go issue 78156).
  With one thread there was no crash in 150 runs, and the old race was still reported 12 times in 5. So packages with bubbles get one.
- **The built-in stores' servers** missed their elections. The document store's connector had used 476 s of processor time and not ended after 10 minutes, on cores that other tests shared. In a profile 63% was outside Go's own code.
  Pebble turns its invariants on under the detector. Four packages that start those servers run without it. What they had run by then showed no race.

## The barrier

Each repeated duty paces itself with a `duty.Loop`. The barrier cuts every pause short, and waits for a round of each that *began* after the call, and then for the workers' reports.
A barrier that only watched would not have touched the product's timing, but would have cost up to 5 s before each of some hundreds of switches.

**Wrong guess.** We first had it wait for every duty. A test that holds an index build on purpose, and then rolls back, waited for ever. Builds and audits take as long as their tables are large, so they now count as jobs.

It stands before each switch of the real pair's rig, in the wait for a change of schema, and in place of four sleeps and a trick with a table lock. It is not in the helper that starts a migration, where it would hide what a fault does before the leader's first look.

**Left.** About 200 polls remain. Most wait for replay, a job or a gateway, which the barrier does not cover, and they fail only after a minute. So do the sleeps that wait for a gateway's marks.

## The first whole runs

| Run | Cores | Time | Load average | Failures |
|---|---|---|---|---|
| c19793e4, beside other work | 24 | 26.8 min | 40 to 225 | Seven tests. Four were the product's, two a test's file or list, and one raced a timeout of the workers. No switch was given up for want of a core |
| 326acd08, on a quiet machine | 32 | 18.7 min | 21 to 87 | None |

The weights were left as guessed. `test/realdb` holds over half of all the cores' time, and ends last.

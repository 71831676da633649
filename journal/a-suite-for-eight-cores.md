# A suite for eight cores

## Problem

The suite holds about 25 core-hours, in 2,127 rigs. CI went from 32 cores to 8, with a limit of 90 minutes, and only 21 of 109 jobs had ended there after 25.

## Options

| Option | Verdict |
|---|---|
| Fewer cores for each rig | No. A starved switch is given up, so tests fail by chance |
| A mark in each large test | 810 edits, and nobody sees the whole choice in one place |
| A build tag | It works by file, and a file has cheap tests beside dear ones |
| **One list, given to `go test -skip`** | Chosen. It can name a subtest too, and a new test is in CI unless someone lists it |

The list was made from each rig's cost in one run on 32 cores. A test went into it if its rigs held over 20 core-seconds. All of PostgreSQL's connector and of `test/docs` stayed, with a drill for each pair and an upgrade from the last release.

## What it costs

CI no longer runs 648 tests of `test/realdb`, nor any drill with MongoDB's own faults. A second reader (a model) found each test as strict as before, and CI much weaker. Only a run of `scripts/test --all` makes up for that. Its first run found a crash of a router and two regressions that CI would not have seen. `.ci/run` took 31 minutes on 8 cores, with the tools installed, and held 77% of them for 1,097 rigs. The rigs themselves were not made cheaper.

## A wrong guess

Adding v0.7.0 to the releases looked like one line. But the upgrade drill set every earlier release up without event triggers, under which v0.7.0 refuses a cutover, and it ran second waves only for the newest release, which would have dropped those of v0.6.0.

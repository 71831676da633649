# Tests skipped in silence, or gave way on a slow machine

**Found by** the design review (a model).

| How it showed | Change |
|---|---|
| A test whose server, program, namespaces or earlier release was missing was skipped, and CI passed | `.ci/run` sets `TIDEMARK_TEST_COMPLETE`, under which such a test fails. Only a shallow clone still skips the earlier releases |
| CI never had `mongosh`, so the test of the manual's scripts had never run there. It was broken: the manual had gained a third script | CI installs it, and the test runs all three |
| Two tests of the document store dropped their check when a step took too long | They take the step again until it is quick enough to judge, and fail if it never is |
| `TestReplay` passed if one seed of 8 replayed exactly | A third of 48 must. 148 of 200 did on a loaded machine |

The short drill also [passed over two known misses](the-drill-passed-over-known-misses.md).

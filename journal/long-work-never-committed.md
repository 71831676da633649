# Work of over 10 s never committed

**Found by** a tester (a model).

**How it showed.** Through Python an 11 s job committed on PostgreSQL, and gave `OutcomeUnknown` on MongoDB. Go had the limit on both sides.

**Cause.** One deadline covered a whole try, its commit too.

**Fix.** The beginning, the work and the commit each have 10 s. Once a try has taken that long, the work of the next has the call's whole timeout. Neither driver can bound each of the work's own calls, and with no first limit a frozen server would use up the call.

**Test.** `TestEachClientKeepsARouteOnlyWhileThatCannotBeWrong` has work that ends after 11 s. The longer second try has no test.

**Cost.** Work that still makes calls after 10 s runs twice.

# A user's overload on the search path ran with Tidemark's rights

**Found by** the model that listed [what Tidemark can cause to run](an-owners-function-ran-as-tidemark.md).

**How it showed.** With a user's `unnest(oid[])`, or `=` for `oid` and `integer`, in `public`, Tidemark's own statements called those.

**Cause.** An exact fit anywhere on the search path wins over the server's own function, and no session had a path of its own.

**Fix.** The sessions for the fence and the catalogs have only `pg_catalog`. The others need their path, since the planner reads the bodies of a table's functions. Their statements now qualify such names or give exact types, which rests on reading and on the test's 17 overloads.

At first the wait for orphans stayed on a pinned session, and `verify` failed where an index's function used a bare name. A tester (a model) found that (`TestOrphansAreListedWhereAnIndexNeedsTheSearchPath`).

**Cost.** Printed statements name the schema `public` too.

**Test.** `TestOwnStatementsCallNothingThatAUserHasPutOnTheSearchPath`.

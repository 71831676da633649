# A command that met a revision of the plan failed with "closed pool"

**Found by** a developer who read the tests on real databases for races (a model).

**How it showed.** `recopy`, `waive` or `leave` was run while the leader took in a new table, or `verify` was waiting when a column was added.
They failed with `closed pool`, and `leave` said that its table would not be left behind. A second try worked.

**Cause.** A revision closes the sides of the plan before it. The first three had taken those sides, and then waited for the revision to end. `verify`, like `repair`, went on with them after its wait for replay.

**Fix.** A revision that has waited for another says that it was overtaken, and the command starts again with the new plan. So does the wait for the proof.
A revision that ends within one of the short reads after that wait still fails `verify` or `repair`.

**Tests.** `TestCommandThatWaitsForARevisionOfThePlanGoesOnWithTheNewOne` and `TestVerifyOutlastsARevisionOfThePlan`.

**Cost.** None.

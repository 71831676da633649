# Between waves the route named the wrong side

**Found by** a reading of the docs' caveats (by a model).

**How it showed.** After one wave's `finish` the route said `target`, also to an application that asked for the next wave's tables. MongoDB took its writes, in collections that no fence covered yet. After the next `start` the route said `source` for the first wave too.

**Cause.** There was one route, that of the latest migration.

**Fix.** `/v1/route?table=NAME` gives that table's side: the target for an earlier wave's, the live side for the latest wave's, and the source for any other.

**Test.** `TestTheRouteOfATableFollowsItsOwnWave`.

**Cost.** None.

A collection that no file has named yet cannot be fenced. If something has written to it, `start` refuses it as not empty.

**What a later tester (a model) suspected.** After two waves to another target, the route of the first target's tables was `source` again: a plan handed on only its own target's tables. It now hands on those of each earlier target.
Test: `TestTheRouteOfATableOutlastsWavesToOtherTargets`. What the last release had forgotten before an upgrade is recorded nowhere.

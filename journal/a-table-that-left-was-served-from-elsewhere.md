# A table that left was served from another migration's target

**Found by** a tester of the fixes (a model).

**How it showed.** One database's `acct` had finished moving. A second database with a table of that name began to move elsewhere, and its `acct` was taken out with `leave`. The gateway then acknowledged its payments in the first database's target.

**Cause.** [Serving every finished migration](a-wave-elsewhere-hid-the-earlier-ones.md) gave each name to the latest table that had it. A table that left the plan uncovered the earlier one.

**Fix.** The revision that takes a table out also forgets any other target's table of its name, as the next `start` would.

**Cost.** None.

**Test.** `TestTableThatLeavesIsNotServedFromAnEarlierTargetOfItsName`.

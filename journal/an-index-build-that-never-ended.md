# An index that took over 30 s to build was begun again for ever

**Found by** the tester of the core and connectors (a model).

**How it showed.** After `CREATE INDEX` on a large table, MongoDB's build was aborted at 30 s and began again from nothing. A cutover or `finish` was refused for good, and a new unique rule was never enforced on a live target.

**Cause.** Each of the leader's duties has a deadline of 30 s. The driver passes a deadline on as `maxTimeMS`, and MongoDB aborts a build whose command times out. The builds for a dropped rule and for a late table had deadlines too.

**Fix.** `createIndexes` is sent with no deadline, so the build outlasts its caller. The next caller watches the list of indexes until it ends. A second command would stay on the server for each round, and each would repeat a build that failed.
Only the caller that began a build hears why it failed, so a round of builds that runs out of time gives the next one twice as long.
What used to wait 30 s at most for a build now calls it off: a `collMod`, the drop of an index that is being built, and the replacement of a collection.

**Test.** `TestIndexBuildOutlastsTheLeadersLimitForOneLook`.

**Cost.** A long build that fails may run twice before `status` says why. A live table with unfilled columns is walked again in each round. For a late table or a dropped rule, a build that fails after its caller's deadline shows only as a timeout.

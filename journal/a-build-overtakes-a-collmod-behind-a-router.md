# Behind a mongos, Tidemark's own index build held up schema changes

**Found by** the tester of the fixes to indexes (a model).

**How it showed.** A sharded MongoDB was live, and Tidemark was building indexes of `docs`. A release added a column to `docs` and one to `pay`. Neither was followed, and a rollback was refused, until the build ended 26 s later. Nothing was lost.

**Cause.** The connector calls off its build before the `collMod`, but the leader begins it again within 0.3 s. Behind a mongos that is before the `collMod` reaches the shards. MongoDB then retries the `collMod` by itself, and nothing calls off the new build.

The same race then failed a run of the whole suite: after a rollback the build overtook the `collMod` that shuts its collection, and `abort` waited for both.

**Fix.** On a sharded cluster a build begins only once no `collMod` is under way on its collection, and is called off if one turns up. A migration that has ended calls its builds off in the same way.

**Tests.** `TestBuildThatWasCalledOffWaitsForTheCollModBehindARouter` delays the `collMod`. `TestColumnsAreFollowedAndRollbackAndAbortWorkDuringAnIndexBuild` has the `abort`.

**Cost.** Two listings of the cluster's operations a second during a build, and anyone's `collMod` makes the build begin again.

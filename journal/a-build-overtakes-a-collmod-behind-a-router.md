# Behind a mongos, Tidemark's own index build still holds up schema changes

**Found by** the tester of the fixes to indexes (a model).

**How it showed.** A sharded MongoDB was live, and Tidemark was building indexes of `docs`. A release added a column to `docs` and one to `pay`. Neither was followed, and a rollback was refused, until the build ended 26 s later. Nothing was lost.

**Cause.** The connector calls off its build before the `collMod`, but the leader begins it again within 0.3 s. Behind a mongos that is before the `collMod` reaches the shards. MongoDB then retries the `collMod` by itself, and nothing calls off the new build.

**Still open.** No fix was tried. A collection's builds would have to wait from the calling off until its `collMod` has ended, and one that was already on its way be called off again.
`TestBuildThatWasCalledOffWaitsForTheCollModBehindARouter` is expected to fail. It holds the `collMod` and sees the build begin again.

# A shutter that came after `finish` stayed down

**Found by** the developers (models), by reading.

**How it showed.** A `collMod` that shuts a collection can be held up on its way, as in a frozen router under `fence: gateway`. If it arrived after `finish`, the live collection refused every write for good. The test sends such a command by hand.

**Cause.** The leader mended the shutters only while a migration was under way.

**Fix.** It goes on after the end, until the cluster stops or starts another migration. One that arrives after the next cutover was already raised within 0.5 s.

**Test.** `TestClosedCollectionsRefuseWhomTheRolesMiss/*/ButNotAfterTheEnd`.

**Cost.** One listing of collections twice a second after a migration's end.

**Not a bug: an index build on one shard.** We held a build on each of two shards in turn, while shutting and while opening. The `collMod` waited for the build, and then reached both shards.
Meanwhile the catalog called a collection open that one shard still had shut, but the cutover was refused until the `collMod` had ended.

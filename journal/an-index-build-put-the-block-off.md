# An index build put the write block off

**Found by** the developers (models), once, on a fresh sharded standby that took an insert. It had not been forced.

**How it showed.** With a build held at a fail point, a sharded freeze set no block, and a new user's insert was acknowledged. A standby went without the block in the same way, for as long as any build ran.

**Cause.** Setting [the block](the-write-block.md) calls off index builds, so Tidemark waited for them to end.

**Fix.** It no longer looks for builds. The block calls them off.

**Cost.** A sharded rollback loses a build's progress, as a replica set's did. Tidemark begins its own builds again. Calling off the build of a large collection was not timed, and if that is slow the rollback is given up.

**Test.** `TestIndexBuildPutsNoWriteBlockOff`.
